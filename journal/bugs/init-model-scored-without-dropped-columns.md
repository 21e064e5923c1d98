# A warm start that drops columns passes the gate, and reports a wrong loss for --init-model

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the built-in models
- **Test:** `tests/cluster/models/test_validation_figures.py::test_init_model_is_scored_with_the_columns_that_the_job_drops`

`--feature-columns` dropped three of four columns. The new model lost 0.77 of the gain and was published,
because `--init-model` was scored on the job's columns alone.

If the job lacks a column or a cross of that model, the validation now reads `--validation` a second time, as
`predict` does. Rows are matched by their index, malformed ones included. If `--validation` lacks such a
column too, the model is scored without, with a warning.

**Cost:** such a job reads `--validation` twice more, and holds 4 bytes for each row. Dropping a column that
leaks the label takes `--max-regression inf`.
