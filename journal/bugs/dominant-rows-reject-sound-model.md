# A few heavy validation rows make the gate reject a sound model

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the fixes to the quality gate
- **Test:** `tests/cluster/models/test_row_weights.py::test_a_few_heavy_validation_rows_leave_a_sound_model_inconclusive`

One row in 1,000 had the weight 1,000 and a click rate of 0.2; the others had 0.02. A model that was trained on 1,000,000 such rows was rejected on 7 of 30 samples of 5,000 validation rows
of the same distribution. No release had this bug.

[An attempt to detect ruined models](dominant-row-hides-ruined-model.md) applied the light rows' narrow margin if their constant also won on the heavy rows. That happens
by chance: five heavy rows have no click in a third of all samples.

**Fix:** the attempt is reverted, so the margin again includes the noise of all rows.

**Cost:** the earlier bug is open again.

**Later:** such a comparison is [inconclusive](../bounded-influence.md), and publishing it takes more rows or `--publish-inconclusive`.
