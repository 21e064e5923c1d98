# A custom warm start that drops a column passes, because `--init-model` is scored without it

- **Status:** fixed
- **Severity:** 1
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_custom_gate.py::test_init_model_is_scored_with_the_dropped_features`

With `--ignore-columns item`, a model that lost 0.89 of the gain passed. `--init-model` was reported with a loss of 0.675 instead of 0.538.

Its units read the validation rows with the job's own schema.

**Fix:** the validation's schema also has the columns and crosses that the job drops. Workers remove those fields from the rows of the units that score the new model. Both passes thus have the same rows
by construction, and the job needs no second file list. If `--validation` cannot be read with those columns, the job warns and scores without them, as a built-in one does.

**Cost:** such a job reads `--validation` once more while it is planned. Its units with `reads_init_model` have features in fields that are otherwise empty.
