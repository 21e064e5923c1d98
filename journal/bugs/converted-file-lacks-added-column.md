# A converted file is used without a column that the model requires

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_column_roles.py::test_converted_file_with_other_roles_is_refused`

Rows that were converted before the model gained `geo` had the loss 0.584, and their text 0.499. A warm start on them dropped the column.
The comparison took the ignored and unused columns that the conversion had stored for options of the current command.

Only the current command exempts a column or a cross, by [the rule on roles](../column-roles.md), and every file is compared with the model, not only the first. **Cost:** such a file must be converted again.
