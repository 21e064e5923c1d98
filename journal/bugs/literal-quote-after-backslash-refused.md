# A row with literal quotes is refused if a backslash precedes the second quote

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_literal_quote_after_backslash_refused.py::test_literal_quote_after_backslash_is_read`

A regression of [the fix for Spark's multiline rows](spark-multiline-row-is-split.md). `1,"C:\" drive is full,a` has an unclosed quote in the
backslash syntax, so `RowSplitter::split_row` does not try literal quotes.

**Fix:** literal quotes are tried again. The line is refused only if, with the following lines, it is also a row with Spark's escapes and all
columns. The reader looks to the end of its buffer, usually at least 2 KiB; a longer Spark row at the end of a range is read as in 0.3.0, where its
later lines are malformed. **Cost:** one search for `\"` in each row with quotes.
