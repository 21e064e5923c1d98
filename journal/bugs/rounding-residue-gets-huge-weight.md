# A real column that holds only rounding residue gets a weight of 1e14

- **Status:** fixed
- **Severity:** 1
- **Area:** Built-in models
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/models/test_feature_values.py::test_rounding_residue_does_not_ruin_predictions_for_later_values`

`sin(2 * pi * weekday / 7)` is -2.4e-16 on Sunday. That night's model predicted 0 for every row of Monday, and its warm starts diverged. No release had this bug:
[the fix for small values](small-values-are-not-learnt.md) scaled up any key whose sampled values were small.

**Fix:** such a key is scaled up only if its correlation with the label exceeds 4 standard errors, and its scale is at least 1e-13. Residue can follow another
column, and so the label, which is why both are needed.

**Cost:** as in 0.3.0, a column of tiny values is not learnt if it matters only together with others.
