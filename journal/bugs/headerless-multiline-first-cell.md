# A file without a header is refused if its first cell has a newline

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the property test of random tables
- **Test:** `tests/cluster/input/test_random_tables.py::test_every_encoding_of_a_table_is_read_alike`

With `--columns`, the separator was detected from the first line, which had none, so a tab was assumed. The options that the error named did not help
(seed 131).

**Fix:** if the first line does not have the columns, the separator is the one with which the whole first row has them. **Cost:** none.
