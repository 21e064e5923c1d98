# A file with one column and a tab in a cell is refused without naming the remedy

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** generated files
- **Test:** `tests/cluster/input/test_multiline_cells.py::test_refusal_of_a_tab_in_a_single_column_names_the_option`

A header of one name has no separator, so the file counts as tab-separated, as in 0.3.0. The refusal stays, because the input is ambiguous:
a tab-separated table whose header omits its column of row names, as R writes it, has the same bytes.

**Fix:** the error names `--separator`, with which the file is read.

Of 3,000 generated files with multiline cells, 15 that 0.3.0 scores are refused, 8 of them with one column and a tab. 26 that 0.3.0 scores with a wrong number of rows are refused too.
All 15 errors are those of [quotes that join complete rows](padded-rows-merged-by-stray-quotes.md), and the manual requires an option for those.
Unlike 0.3.0, the check also applies if the last line has an extra separator, since stray quotes before such a line would otherwise merge rows.
They name `--multiline-rows`, with which all 15 have the right number of rows.

**Cost:** none.
