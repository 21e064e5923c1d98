# A C++ worker that reports no validation loss publishes with a loss of 0

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** a fixer of regressions, from a lead
- **Test:** `tests/cluster/clients/test_cpp_validation.py::test_model_is_rejected_if_units_report_only_an_example_count`

A regression from [zero-validation-loss-rejected](zero-validation-loss-rejected.md). A worker whose units call
`set_metrics({.example_count = 100})` published with `"validation_loss": 0.0`, because `UnitMetrics::has_loss` defaulted to true.
Release 0.3.0 rejects its model as not validated.

`has_loss` is now optional. Without it, a unit whose `loss_sum` is 0 counts only if another has a nonzero or an explicit loss, as in
0.3.0. A default of false would have left such units out of a correct program's mean.

**Cost:** a field in the metrics of validation units. A C++ worker whose `set_metrics` gives 0 in every unit must set `has_loss`.
