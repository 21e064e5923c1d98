# A warm start on a converted file makes an optional column required

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** a tester of the input
- **Test:** `tests/cluster/input/test_converted_types.py::test_optional_column_stays_optional_in_a_converted_warm_start`

A file that had the model's optional column was converted without `--model`. Its schema replaced the model's, so the new model refused files without
the column, and the warm start refused a second converted file without it.

**Fix:** a column that is optional in the model stays optional, with the converted file's field index. It becomes required only if the warm start drops every required column.

**Cost:** none.
