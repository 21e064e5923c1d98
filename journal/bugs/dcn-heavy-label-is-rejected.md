# `dcn` is worse than a constant if the rarer label has nearly all of the weight

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** a tester of the fixes
- **Test:** `tests/cluster/models/test_huge_weight.py::test_dcn_keeps_the_odds_if_the_rarer_label_has_nearly_all_of_the_weight`, `tests/unit/models/dcn_test.cc`
- **Known issue:** If one label's rows weigh about 1e6 times the other's, `dcn` is unstable: the gate rejected 3 of 28 models, and published one with 5.8 times the constant's held-out loss. Use `lr`.

On 20,000 rows, of which 22% were positives with a weight of 10,000, the gate rejected the model. No release has this bug: it came with [the intercepts](../additive-parameters.md#intercepts).

The layers now and then lower a row's logit from 8 to about 0, with or without an intercept. A positive's weighted residual is then about 1,000, against about 30 for all negatives of its run.
The intercept's divisor held only the curvature, which is linear in a row's weight, so one such run raised the intercept by 1.6. It rose to 4.2, and fell by only 0.02 in each run after that.

The divisor now takes the larger of the curvature and the sum of the squared gradients, as AdaGrad does. Without weights, that is the curvature, as before.

| The positives' weight; held-out log-loss over the constant's | Without an intercept | Before | Now |
|---|---|---|---|
| 1,000 | 0.913 | 0.935 | 0.912 to 0.920 |
| 10,000 | 0.950 to 0.961 | 1.36 to 1.41, rejected | 0.935 to 0.957 |
| 100,000 | 0.966 to 1.000 | Not run | 0.961 to 1.023 |
| 1,000,000; median of 16 seeds | 0.98 | 1.40 in one run, rejected | 0.99 |

At 1,000,000 the layers themselves are unstable. The worst run has 2.6 without an intercept and 5.8 now, and the gate rejected 3 of 28 runs now, against none without an intercept.

**Cost:** after a mispredicted heavy row, that worker's steps of the intercept are shorter, and follow a drift more slowly, until the row's square has decayed by 2% a run.
