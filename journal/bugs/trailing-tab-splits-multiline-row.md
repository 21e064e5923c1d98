# A multiline cell in the last column is split if unlabeled lines end with a tab

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** generated files
- **Test:** `tests/cluster/input/test_multiline_cells.py::test_ambiguous_lines_are_refused`

Of 3,000 generated unlabeled files with multiline cells, 5 had a wrong number of rows, as with 0.3.0. A row may omit the header's trailing tab, and an unclosed quote
in tab-separated text is literal, so the cell's first and last lines are both complete rows.

**Fix:** a quote does not count as stray if its line lacks the header's trailing tab, and the line that closes it has one. The same bytes can
be rows with stray quotes, so the file is refused with both options.

**Cost:** that refusal also meets files with stray quotes in which only some lines end with a tab.
