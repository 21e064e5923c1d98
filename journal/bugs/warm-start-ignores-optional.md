# A warm start ignores `optional: true` on a column that the model requires

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_column_roles.py::test_schema_decides_which_columns_are_optional`

A file without the column was refused, because `merge_given_schema` discarded all that the schema file said of a known column.

It applies `optional` in both directions without moving a field, and also `float32` and `duration_unit`, which are then compared with the model's. **Cost:** none.
