# With `--optimizer sgd`, one huge row weight ruins the model

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the fixes to the search
- **Test:** `tests/cluster/models/test_huge_weight.py::test_one_huge_weight_does_not_ruin_the_model`

One of 20,000 rows had the weight 1e6. On eight such inputs the unweighted held-out log-loss was 0.81 or more, against about 0.51 for a constant. Release 0.3.0 had 0.46 to 2.53, and beat the constant on four.
The weight 1e4 gave 0.53, against 0.3.0's 0.46. With 1e6, `mf` paused or had an RMSE of 1.7 to 3.1.

Since [the fix for uneven weights](sgd-diverges-on-uneven-weights.md), that row sets the scale of all weights. That fix stays, because its bug needed only the weight 20 in 5% of the rows.

**Failed attempt:** the mean label used the true weights too. On the input that was compared, the rate and the initial intercept then equalled 0.3.0's, but the eight log-losses were 1.12 to 3.34.
Release 0.3.0 has those same losses if all weights are doubled: it did not scale a unit whose weights were all 1.

**Left to try:** compute the scale from the residuals of the job's `label_mean`, which should leave the model near the constant.

**Fix:** training limits each row's weight, with every optimizer; see [the general rule](../bounded-influence.md). With the weight 1e6 in the first or last rows, the loss is within 1.5% of that with equal weights.
