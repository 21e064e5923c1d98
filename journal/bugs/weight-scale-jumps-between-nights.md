# A warm start is 1% worse after the row weights' scale has changed

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/models/test_row_weights.py::test_warm_start_tolerates_a_smaller_share_of_heavy_rows`

[The cap on the weights](heavy-tailed-weights-underfit.md) was their 90th percentile, so the scale fell a hundredfold when rows of weight 1000 went from 11% to 9%. The
inherited accumulators then counted for almost nothing.

**Fix:** the cap is the geometric mean of the highest fifth, which is continuous. A model also stores by how much the cap lowered its scale, and a warm start multiplies the
accumulators by the square of that ratio's change. The ratio does not depend on the weights' unit, and is 1 for a model of 0.3.0 and wherever no weight is capped. It is a geometric mean
over groups of 512 rows, so that one row cannot set it. Groups of 16 to 128 miss a share of 1%, and groups of 2,048 or more follow single rows too much.

Held-out log-loss after two nights of 60,000 rows, one run each:

| Heavy rows | 0.3.0 | Cap alone | With rescaling |
|---|---|---|---|
| 30%, 9% | 0.3713 | 0.3766 | 0.3711 |
| 9%, 30% | 0.3723 | 0.3781 | 0.3725 |
| 0%, 1% | 0.3692 | 0.3875 | 0.3692 |
| 1%, 0% | 0.3697 | 0.3811 | 0.3686 |
| 0%, 0.1% | 0.3693 | 0.3758 | 0.3753 |
| 0.1%, 0.1% | 0.3736 | 0.3739 | 0.3747 |
| 9% by 0.3.0, 9% | 0.3741 | 0.3775 | 0.3742 |

**Cost:** one more entry in `job_settings`. Of 48 such pairs of nights, two are over 0.5% worse than with 0.3.0 (0.6% and 1.6%). Both have 0.1% of heavy rows in the second night.
