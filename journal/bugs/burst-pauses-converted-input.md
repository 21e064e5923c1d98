# A burst of long rows pauses the job if the text is compressed

- **Status:** open
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of resource limits
- **Test:** `tests/cluster/test_input_limits.py::test_burst_of_long_rows_in_compressed_text_trains`
- **Known issue:** In compressed or converted input, consecutive rows with over 2^27 features in one unit pause the job, and `spotps convert` does not help.

Positions in converted and Parquet files are rows, so a unit has 4,096 rows of any length. The message advises `spotps convert`, which does not help.
The test needs about 3 GB, since the limit is 2^27 features. No fix was tried. **Cost:** none.
