# `predict` merges two rows if two of their stray quotes pair within a line

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** a tester of the input, and then generated files
- **Test:** `tests/cluster/test_padded_rows_merged_by_stray_quotes.py::test_stray_quotes_that_pair_within_a_line_merge_no_rows`

Of 3,000 generated unlabeled files whose lines are all rows with literal quotes, 3 lost a row, as in 0.3.0. Each had at least three stray quotes in two lines:
`check_joined_lines` took `",TV 55"` for one quoted cell, and so its line for incomplete.

**Fix:** if the joined row has a quote in an unquoted cell, which no CSV writer leaves, its lines are also split with every quote literal. Doing so for all
rows would refuse `"Lee, Ann","12 Main St` followed by `Salem, OR",US`.

Two lines of which one has the wrong number of columns stay one row, since only that reading parses.

**Cost:** none.
