# Long CSV rows leave the sample of column types empty

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the fixes to jobs
- **Test:** `tests/cluster/input/test_converted_types.py::test_long_rows_of_several_files_are_sampled`

Eight files with rows of 36 KB were sampled in windows of 32 KiB, none of which held a whole row. Prices became categories, and the AUC was 0.700
instead of 0.9998. Release 0.3.0 does that with plain files, and [compressed ones now had the same sample](compressed-sample-dominated-by-its-start.md).

**Fix:** the windows grow until whole rows fill half of the sample's size.

**Cost:** such files are sampled several times, and a compressed one is decompressed twice each time.
