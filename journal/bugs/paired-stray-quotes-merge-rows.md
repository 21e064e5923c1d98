# `predict` merges two rows if two of their stray quotes pair within a line

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** a tester of the input, and then generated files
- **Test:** `tests/cluster/input/test_padded_rows_merged_by_stray_quotes.py::test_stray_quotes_that_pair_within_a_line_merge_no_rows`, `tests/cluster/input/test_multiline_cells.py::test_ambiguous_lines_are_refused`

Of 3,000 generated unlabeled files whose lines are all rows with literal quotes, 3 lost a row, as in 0.3.0. Each had at least three stray quotes in two lines:
`check_joined_lines` took `",TV 55"` for one quoted cell, and so its line for incomplete.

**Fix in 0.4.0:** if the joined row has a quote in an unquoted cell, which no CSV writer leaves, its lines are also split with every quote literal. Doing so for all
rows would refuse `"Lee, Ann","12 Main St` followed by `Salem, OR",US`.

**Open in 0.4.0:** one of the three files remains. Its four stray quotes form a valid row, as in that address. No fix is possible: Python's `csv`
writes exactly the test's bytes for the one row `7`, `,x,lamp\n`, `x`, `red,`, and RFC 4180 is promised.
Two lines of which one has the wrong number of columns stay one row, since only that reading parses.

**Cost in 0.4.0:** none: 3,000 generated files with multiline cells and 3,000 with Spark's escapes have the same row counts and refusals as before.

**Fix in 0.5.0:** the row is refused, with both options, unless the sample or the model shows that [quotes enclose cells](../infer-once.md).

[An independent review](../review-of-input-0.5.0.md) agrees that no further fix exists.
