# A multiline row gets two predictions if its first line is a row with Spark's escapes

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/input/test_multiline_cells.py::test_first_line_of_a_quoted_cell_is_not_scored_as_a_row_with_backslash_escapes`

`"tv 27\"", black` ended the row, and the cell's next line was a row with a literal quote. 5 of 3,000 generated files had it, as with 0.3.0.

**Fix:** both readings parse, so `check_row_end` refuses the line and names the options for each. **Cost:** a row with Spark's escapes is split once more.
