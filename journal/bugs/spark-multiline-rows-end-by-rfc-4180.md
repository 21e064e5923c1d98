# Spark's rows with newlines end where RFC 4180 would end them

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the review of the input of 0.5.0
- **Test:** `tests/cluster/input/test_sampled_quotes.py::test_rows_with_newlines_end_by_the_sampled_escapes`

In RFC 4180 the cell `"12\""` is unclosed. After a quoted newline it therefore took the start of the next row. Most such files were refused, but between tabs the parts
could be valid rows with other keys, as in 0.4.0.

**Fix:** if `sampled_quotes` is `backslash`, rows end by Spark's escapes. Released models still need `--quoting backslash`.
