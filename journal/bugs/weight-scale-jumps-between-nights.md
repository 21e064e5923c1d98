# A warm start is 1% worse after the row weights' scale has changed

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/test_row_weights.py::test_warm_start_tolerates_a_smaller_share_of_heavy_rows`
- **Known issue:** With very uneven row weights, a warm start can be about 1% worse after a large change in the share of heavy rows, or from a model of 0.3.0.

[The cap on the weights](heavy-tailed-weights-underfit.md) was their 90th percentile, so the scale fell a hundredfold when rows of weight 1000 went from 11% to 9%. The
inherited accumulators then counted for almost nothing.

**Fix:** the cap is the geometric mean of the highest fifth, which is continuous. Held-out log-loss after two nights of 60,000 rows, one run each:

| Heavy rows | 0.3.0 | Percentile | Geometric mean | First night by 0.3.0: percentile | geometric mean |
|---|---|---|---|---|---|
| 1%, 1% | 0.3874 | 0.3786 | 0.3786 | 0.3922 | 0.3922 |
| 9%, 9% | 0.3741 | 0.3733 | 0.3746 | 0.3771 | 0.3775 |
| 11%, 11% | 0.3741 | 0.3740 | 0.3742 | 0.3740 | 0.3770 |
| 11%, 9% | 0.3739 | 0.3772 | 0.3744 | 0.3768 | 0.3771 |

**Open:** a model does not store its scale, so a large change still reweights its history. That includes the first warm start of a model of 0.3.0, which had no cap.
Rescaling the accumulators when they are loaded was not tried.

**Cost:** 0.4% at 4% to 9% of heavy rows, against the percentile.
