# Rounding residue that is rescaled, or of float32, gets a huge weight

- **Status:** open
- **Severity:** 1
- **Area:** Built-in models
- **Found by:** a tester of the fixes
- **Test:** `tests/cluster/test_feature_values.py::test_rounding_residue_does_not_change_predictions_for_later_values`
- **Known issue:** If a real column holds only rounding errors above about 1e-8, such as float32's, it can get a huge weight, and later rows with ordinary values in it get predictions of 0 or 1. Round such a column.

Residue of 1e-12 that was multiplied by 1.08, or printed with 3 digits, passed [the check of significant bits](correlated-residue-gets-huge-weight.md).
The next day's log-loss was 15.19 instead of 0.3.0's 0.5147.

**Partial fix:** no key with a scale below 1e-8 is scaled up, which excludes the residue of doubles up to 1e7. Above that, rescaled residue cannot be told from a
small feature. Undoing the planner's scaling altogether would not suffice: with float32 residue near 1e-5, 0.3.0 also predicts 1 for later rows.

**Cost:** as in 0.3.0, [a column below 1e-8 is not learnt](small-values-are-not-learnt.md).
