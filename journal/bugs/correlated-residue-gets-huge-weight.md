# Rounding residue of large numbers gets a huge weight

- **Status:** fixed
- **Severity:** 1
- **Area:** Built-in models
- **Found by:** a tester of the fixes
- **Test:** `tests/cluster/models/test_feature_values.py::test_rounding_residue_does_not_ruin_predictions_for_later_values`

The difference of two computations of a price in the thousands is about 1e-12, and follows the product and so the label. It passed both conditions of
[the first fix](rounding-residue-gets-huge-weight.md), and a later value of 1 gave predictions of 0 or 1. No release had this bug.

**Fix:** a key is not scaled up if over 90% of its nonzero values have at most 6 significant bits, which is what cancellation leaves at any magnitude.
Residue that was multiplied by another number afterwards cannot be told from a small feature.

**Cost:** as in 0.3.0, small counts times a tiny power of two are not learnt.
