# Slow models read remote Parquet 5 to 24 times

- **Status:** open
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** a reading of the journal (K45)
- **Test:** `tests/cluster/test_reassignment.py::test_slow_model_reads_a_remote_row_group_once`
- **Known issue:** A slow model downloads remote Parquet several times over if it has fewer row groups than workers.

A slow model's split is cut into parts for several workers, and each fetches the whole row group: 6.7 times the
file in the test. Every row is still applied once. Reducing that is a matter of speed, and was not tried.
