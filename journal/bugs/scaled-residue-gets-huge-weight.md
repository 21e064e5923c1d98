# Rounding residue that is rescaled, or of float32, gets a huge weight

- **Status:** fixed
- **Severity:** 1
- **Area:** Built-in models
- **Found by:** a tester of the fixes
- **Test:** `tests/cluster/models/test_feature_values.py::test_rounding_residue_does_not_ruin_predictions_for_later_values`, `tests/cluster/models/test_feature_values.py::test_residue_of_an_omitted_column_has_the_influence_of_that_column`

Residue of 1e-12 that was multiplied by 1.08, or printed with 3 digits, passed [the check of significant bits](correlated-residue-gets-huge-weight.md).
The next day's log-loss was 15.19 instead of 0.3.0's 0.5147. With float32 residue near 1e-5, 0.3.0 fails too, because each run scales a key up by its count.

**Fix:** residue follows the columns that it was computed from, so it adds nothing to them, whatever its scale. The planner now correlates a small key with the residuals of a
linear model of the other keys, not with the label. A key that adds nothing, and is below 3e-5 or consists of small multiples of one number, is not scaled up at all. If the sample shows a
loss from that, as for many weak keys or one that matters in pairs, all such keys are scaled as in 0.3.0. On nine inputs of 2,000 to 1.2M rows, with float32 residue times 1e-9 to 40, the log-loss of
`lr` and `fm` on later values of 1 is 0.46 to 0.51. With 0.3.0, 17 of the 18 were above 2.6.

**The rest seemed to have no fix.** Residue that alone reveals an omitted column has the same bytes as a count in small units. The promised formula is linear in the raw value, so a model that learns
a column of 1e-5 has a weight near 1e5. Clamping values to their trained range was not built: `predict` would differ from that formula, and a program that reads or exports the weights would not be protected.

**Cost:** a sample with small keys is copied and trained on three times, with two more trials for factors. Such a column whose signal the sample hides is not learnt: +0.16% of
log-loss on 2 of 12 inputs of 3,000 rows, and no change on the others.

**Final fix:** [the general rule](../bounded-influence.md) replaces the above. A model stores each real feature's range, and every scorer clamps to it. Residue is learnt like any column, and a later value of 1 counts
as the largest trained one. The log-loss on such rows is within 0.5% of that at 0 for seven kinds of residue, and 2.6% higher for one that grows with another column.
The former test expected residue that reveals an omitted column to be ignored. Its bytes are those of a count in small units, so the test now expects that column's predictions.
