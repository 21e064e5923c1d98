# `dcn` misses a drift within each of the groups that it shuffles

- **Status:** open
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tests of [the fix for changing hosts](rotating-host-shuffles-time-order.md)
- **Test:** `tests/cluster/models/test_dcn_logs.py::test_shuffled_groups_follow_a_late_drift_within_each` (expected to fail)
- **Known issue:** `dcn` shuffles input that is sorted by a column such as the country, and then by time. After a late drift it predicted 0.7 of the clicks; sort the input by time.

Neither order is right for such input. Each cell is the log-loss over the constant's, on 100,000 rows with seeds 1 to 3:

| Input | Shuffled | In order, as in 0.5.0 |
|---|---|---|
| 6 countries with their own interactions, and a trend in each | 0.839; 0.808; 0.794 | 0.842; 0.833; 0.805 |
| 6 countries without them, whose odds double in their last 15% | 0.816; 0.890; 0.935 | 0.801; 0.855; 0.898 |

Shuffled, the first predicts 0.80 to 0.83 of the later clicks, and the second 0.68 to 0.71.

Left to try: an order that merges the groups by their relative positions, which the unit layout cannot express; or a correction of the intercept on each group's last rows, after training.
