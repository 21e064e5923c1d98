# A model or job of 0.5.0 whose typed column is a Parquet list was refused

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** an independent test
- **Test:** `tests/cluster/input/test_cell_shapes.py::test_released_model_still_sums_a_list_in_a_real_column`; none for the rest
- **Known issue:** A model from before 0.6.0 whose `--categorical-columns` or `--numeric-columns` named a Parquet list refuses a file that is newly converted with that option. Give it the Parquet file.

This was a regression of the fix for [schema-reads-vector-as-number](schema-reads-vector-as-number.md), which refused a list in a `real` column of every model.
A model of 0.5.0 that had been trained on such sums refused its own data, and its unfinished job paused. The refusal now needs `has_explicit_lists`, which only new models have.

**Open:** `check_same_column_types` compares `is_list`, which 0.5.0 did not record for a column that an option had typed.
