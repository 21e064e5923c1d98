# A multiline cell in the last column is split if unlabeled lines end with a tab

- **Status:** open
- **Severity:** 2
- **Area:** Input
- **Found by:** generated files
- **Test:** `tests/cluster/test_multiline_cells.py::test_ambiguous_lines_are_refused`
- **Known issue:** In unlabeled text whose lines end with a tab, `predict` can score each line of a multiline last cell as a row; pass `--multiline-rows`.

Of 3,000 generated unlabeled files with multiline cells, 5 had a wrong number of rows, as with 0.3.0. A row may omit the header's trailing tab, and an unclosed quote
in tab-separated text is literal, so the cell's first and last lines are both complete rows.

The same bytes are rows with stray quotes, which 0.3.0 reads correctly. Requiring the trailing tab of such lines was not tried. **Cost:** none.
