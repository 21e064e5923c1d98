# A warm start that drops a column is refused if `--validation` has a row of empty cells

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_column_roles.py::test_empty_validation_row_does_not_block_a_dropped_column`

The command reported 4,001 rows instead of 4,000. The initial model's copy of the rows is read without labels, as by `predict`, which counts such a row.

That copy is read with `skips_empty_rows`. **Cost:** it does not use the parser's path for unquoted rows; not measured.
