# A row with literal quotes is refused if a backslash precedes the second quote

- **Status:** open
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/test_literal_quote_after_backslash_refused.py::test_literal_quote_after_backslash_is_read`
- **Known issue:** A CSV row with literal quotes, which 0.3.0 read, is refused if a backslash precedes the second quote.

A regression of [the fix for Spark's multiline rows](spark-multiline-row-is-split.md). `1,"C:\" drive is full,a` has an unclosed quote in the
backslash syntax, so `RowSplitter::split_row` does not try literal quotes.

No fix was tried. **Cost:** none.
