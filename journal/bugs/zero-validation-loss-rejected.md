# A custom model whose validation loss is exactly 0 is rejected as not validated

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_custom_validation.py::test_only_reported_losses_count`

A sum of 0 stood for "not reported", and a unit that reported nothing counted as rows of loss 0 if any other reported.
`UnitMetrics::has_loss` now says whether a loss was reported, and only such units count. Python's `set_metrics` reports none
without `loss_sum`. C++'s default of 0 cannot be told from a given 0, and has [a rule of its own](cpp-unreported-loss-published.md).

**Cost:** none.
