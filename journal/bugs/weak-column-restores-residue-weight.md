# Another small column gives rounding residue a huge weight again

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** a tester of the fixes
- **Test:** `tests/cluster/models/test_feature_values.py::test_residue_beside_weak_small_columns_does_not_ruin_later_predictions`

One decision covered [all keys that may be residue](scaled-residue-gets-huge-weight.md). Useful columns in steps of 0.001 thus had float32 residue scaled up too.

**Fix:** if the sample shows a loss, the planner tries again with only the keys below 3e-5 and the small multiples of a power of two.

**Cost:** up to two more trials with factors. A useful weak column within that second set still has all of it scaled as in 0.3.0.
