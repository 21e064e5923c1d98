# A few huge row weights degrade a warm-started model

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** a tester of the fixes
- **Test:** `tests/cluster/models/test_row_weights.py::test_three_huge_weights_do_not_degrade_the_initial_model`

A night of weight 1 was followed by one with the weight 1,000 or 1e6 in 0.1% of its 2,000 to 30,000 rows. Of 48 such pairs, 45 ended within 0.5% of tuned sequential AdaGrad's unweighted held-out
log-loss, one was rejected, and one was 0.55% above. In the last, three rows of 5,000 took the model from 0.3731 to 0.3874. AdaGrad has 0.3802, and release 0.3.0 has 0.3857.

[The median over groups of rows](heavy-tailed-night-degrades-warm-start.md) misses heavy rows that most groups lack, so each takes a full step at the inherited rate.

**Tried:** the ratio of the whole sample without its heaviest row. That case then has 0.3728. But a night of 30,000 rows with two weights of 1e6 is then almost ignored: 0.382 instead of
0.369 to 0.372, on three of three seeds. That was not kept.

**Fix:** training limits each row's weight; see [the general rule](../bounded-influence.md).
