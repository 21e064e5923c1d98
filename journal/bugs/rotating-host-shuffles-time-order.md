# `dcn` shuffles a log in time order whose host changes

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** an independent test
- **Test:** `tests/cluster/models/test_dcn_logs.py::test_groups_keep_their_order_if_the_labels_drift_through_them`, `tests/cluster/models/test_dcn_logs.py::test_new_value_of_shuffled_groups_is_predicted_as_the_last_group`

This was a regression of the fix for [partitioned-input-is-not-shuffled](partitioned-input-is-not-shuffled.md). After a late drift, `dcn` predicted 0.75 of the clicks; 0.5.0 kept the order, and predicted 0.99.
Without a time column or validation rows, the column's values cannot tell blocks of hosts from blocks of countries.

Shuffling loses the time in two ways, and each has its own fix.

| What is lost | Fix |
|---|---|
| A drift within a group, which no feature shows | The planner measures it. A permutation test compares the labels of each key in the first and the last quarter of every group. The order stays if they differ by 6 standard deviations, and the adjacent quarters of successive groups differ under half as much. Rows of a country either do not drift, or start again in each group. |
| Which group is the latest, since the next host got the mean embedding | The column's default embedding follows the last group. Twenty hosts with a trend are the same data as twenty price tiers, so no test can separate them; this serves both. |

100,000 rows in 2, 6 or 20 groups, with seeds 2 and 3. Half of the later rows of a log have a new host. The limits were not tuned.

| Input | Kept its order | Predicted over later clicks | With `--order time` | With `--order shuffle`, where it was not chosen |
|---|---|---|---|---|
| Hosts; the odds double in the last 15% | 3 of 6 | 0.93 to 1.01 | 0.97 to 1.00 | 0.62 to 0.85 |
| Hosts; a trend | 2 of 6 | 0.91 to 0.98 | 0.96 to 0.98 | 0.71 to 0.87 |
| Hosts; the odds double, with about 3% clicks | 3 of 6 | 0.78 to 0.88 | 0.86 to 0.88 | 0.52 to 0.79 |
| Countries with their own interactions | 0 of 6 | 0.99 to 1.03 | 0.75 to 1.08 | |
| Tiers with rising effects | 0 of 6 | 0.96 to 1.02 | 0.99 to 1.74 | |

Where a log was still shuffled, its log-loss was at most 0.5% above that in time order. A country-grouped input in time order had up to 5.5% more, and tiers up to 15%.

**Not built:** a shuffled pass with an ordered tail. A job's splits are all shuffled or all streamed, and a last country that is smaller than the tail would move the intercept of all others.

**Cost:** grouped input without validation rows or a timestamp takes one more sample, of up to 2^18 rows: planning 500,000 such rows took 0.30 s instead of 0.24 s, and ungrouped ones 0.43 s instead of 0.50 s (medians of 5).
A new country is predicted as the last one, and no longer as the mean.
[Groups that each drift](shuffled-groups-miss-their-drift.md) remain.
