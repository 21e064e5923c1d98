# The validation figures of a custom job ignore row weights between units

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_custom_validation.py::test_row_weights_count_between_validation_units`

With two segments of weights 1 and 20, `validation_loss` was 0.674 instead of 0.583. `set_loss` scaled each unit's weights to a
mean of 1, and the report divided by the row count.

A validation unit's commit now also has its weighted sums, from which the report and the gate take their figures. Units that an
earlier release committed count with weight 1. `training_loss` and the loss curve still count each unit by its rows, as those of
the built-in models do; only validation means are promised to be weighted.

**Cost:** an added field in the commit log, for validation units only.
