# A valid CSV file with indented JSON cells is refused as joined rows

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the fixes to jobs, input and models
- **Test:** `tests/cluster/input/test_multiline_cells.py::test_indented_json_cell_is_one_row`

A regression from the fix for [stray quotes](stray-quotes-merge-rows.md). Under `payload,label`, a line that ends
with a comma looked like a row with an empty label. Such an inner line now counts only if the joined row's own
label is empty too.

**Cost:** none.
