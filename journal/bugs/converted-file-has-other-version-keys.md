# A converted file with the keys of reading version 3 is accepted for an older model

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_value_spellings.py::test_rare_cell_shows_the_reading_version_of_a_converted_file`

A file that was converted without `--model` gave other predictions than its text with a model of 0.3.0, if it had null Criteo tokens or a rare `NA`
among whole numbers. The versions were compared on 256 cells of each column, and not at all for Criteo.

**Fix:** `convert` reads the whole input again as the earlier version does, and compares a checksum of each column's keys. It skips that if the sample
already shows a difference. **Cost:** `convert` reads CSV, Criteo and Parquet input twice, or three times if only the second pass finds a difference.
A million Criteo rows took 9% more CPU time, 20% as CSV, and 48% with gzip (one run each, on a loaded machine).
