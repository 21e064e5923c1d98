# One drifting night raises the learning rate of every later warm start

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the input and the clients
- **Test:** `tests/cluster/models/test_inherited_settings.py::test_rate_returns_after_a_drifting_night`

A regression from [K9](known-K9-shuffled-labels-published.md). In ten nightly warm starts of `lr`, one field's effects changed during
the third night only. The rate rose from 0.12 to 0.51 and stayed there, and the last log-loss was 0.71% above that of one job on all
nights. With release 0.3.0 it is 0.03% above.

`search_hyperparameters` adopted a drifting night's rates, and `keep_rates` never replaces a model's rate with a lower one.

A job without drift now records `stationary-rates` in its model's `job_settings`. If a model lacks that, as those of earlier releases
also do, the next night without drift lowers its rates to the searched ones. It does not lower them below the default rates, because a
night of shuffled labels would then pass the gate again. A rate that a noisy search raised without drift is still kept: a night of 300
rows raised the factors' rate from 0.026 to 0.062, with no measurable loss.

**Cost:** after a drift, an input whose best rate is below the default one keeps the default.

**Later:** `lr` and `fm` [search their rates in every job](../bounded-influence.md), so `stationary-rates` is gone.
