# A warm start on a converted file drops the model's weight column

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_column_roles.py::test_converted_file_with_other_roles_is_refused`

A night that was converted without `--weight-column` trained unweighted, and the published model predicted 1.67 times the clicks.
The file's schema replaced the model's, and nothing compared their weight columns.

`check_converted_roles` compares them, by [the rule on roles](../column-roles.md). **Cost:** a warm start that adds or drops the weight column must say so itself.
