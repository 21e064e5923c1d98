# A C++ worker that reports no validation loss publishes with a loss of 0

- **Status:** open
- **Severity:** 3
- **Area:** Clients
- **Found by:** a fixer of regressions, from a lead
- **Test:** `tests/cluster/test_cpp_validation.py::test_model_is_rejected_if_units_report_only_an_example_count`
- **Known issue:** In a C++ validation unit, `set_metrics` without `loss_sum` reports a loss of 0, so an unvalidated model is published; report the loss, or set `has_loss` to false.

A regression from [zero-validation-loss-rejected](zero-validation-loss-rejected.md). A worker whose units call
`set_metrics({.example_count = 100})` published with `"validation_loss": 0.0`. Release 0.3.0 rejects its model as not validated, and
both releases reject that of the same worker in Python. The manual of 0.3.0 requires a loss, so this worker was already wrong there.

`UnitMetrics::has_loss` defaults to true. The opposite default, with a nonzero `loss_sum` implying it, would leave the units of loss 0
out of a correct program's mean. A fix needs a field in `WeightedMetrics`: such a unit counts only if another has a nonzero or an
explicit loss. No fix was tried. **Cost:** none.
