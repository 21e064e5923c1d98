# `predict` refuses indented JSON cells that end with a newline

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the fixes to input
- **Test:** `tests/cluster/input/test_multiline_cells.py::test_indented_json_cell_is_one_row_without_labels`

[The exception for indented JSON](unlabeled-indented-json-refused.md) required the bracket to be the cell's last byte. Release 0.3.0 scores these files.

**Fix:** final line ends are ignored. **Cost:** none.
