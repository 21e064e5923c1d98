# A warm start keeps the weight column and the crosses that its `--schema` has removed

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_column_roles.py::test_schema_removes_the_weight_column_and_the_crosses`

A passthrough column still weighted the rows, so the model predicted 0.082 for a click rate of 0.294. The given schema was only added to the model's.

`remove_undeclared_settings` first removes the weight column and the crosses that the file lacks, and for training the dialect, by [the rule on roles](../column-roles.md). Fields keep their indexes.
**Cost:** a warm start with `--schema` must repeat a dialect option that the file lacks.
