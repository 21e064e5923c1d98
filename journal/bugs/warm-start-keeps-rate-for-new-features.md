# A warm start that adds features or epochs keeps too high a rate

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the input
- **Test:** `tests/cluster/models/test_warm_start_rates.py::test_new_columns_do_not_ruin_a_warm_start`, `tests/cluster/models/test_warm_start_rates.py::test_more_epochs_do_not_overfit_a_warm_start`

A night that added 30 columns to 4 was published with a log-loss of 0.516, against 0.3.0's 0.446. With `--epochs 5`, `fm` had 0.472 instead of 0.441. Since
[K9](known-K9-shuffled-labels-published.md), such a job kept rates that were searched for shorter rows and one epoch. No release had this bug.

**Fix:** a model records its input's mean feature count. `lr` and `fm` search anew if that has risen by over 10%, or if `--epochs` has risen. These cases now equal 0.3.0's,
also from a model of 0.3.0.

**Cost:** one more entry in `job_settings`. As in 0.3.0, shuffled labels on such a night can pass the gate, with a model that has hardly changed.
