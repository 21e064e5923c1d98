# `predict` refuses an unlabeled CSV file with indented JSON

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/input/test_multiline_cells.py::test_indented_json_cell_is_one_row_without_labels`

A regression from the fix for [stray quotes](stray-quotes-merge-rows.md): under two columns, each line that ends with a comma looked like a row.
[The first fix](multiline-json-cell-refused.md) depended on a label.

**Fix:** a cell whose first and last lines are only its matching brackets joins no rows. **Cost:** stray quotes that enclose exactly such lines are
read as RFC 4180 has them, as in 0.3.0.
