# A converted file's label is accepted for a model of another label

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_column_roles.py::test_converted_file_with_other_roles_is_refused`

`evaluate` printed the loss of the clicks, 0.799, under the name `purchase`, whose loss is 0.318, and a warm start trained on the clicks.
`check_same_labels` took any other name for a renaming.

`check_converted_roles` requires the label that the text would be read with, by [the rule on roles](../column-roles.md). A Criteo schema has no name for a default label, which matches only a
customary name. **Cost:** a file with a renamed label needs `--label-column` in the command that reads it.
