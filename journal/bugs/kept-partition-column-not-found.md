# `--keep-columns` and `--slice-by` do not find a partition column that is no feature

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_kept_partitions.py`

One partition's location, and a fleet `predict` of more than 128 files, ended with "there is no column". The kept columns were set after the headers were read, and were not among the names that make a partition a column.

They are now both. The worker's check also required the model's weight column in files that are only predicted, and no longer does. **Cost:** none.
