# `dcn` is worse than a constant if the rarer label has nearly all of the weight

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** a tester of the fixes
- **Test:** `tests/cluster/models/test_huge_weight.py::test_dcn_keeps_the_odds_if_the_rarer_label_has_nearly_all_of_the_weight`, `tests/cluster/models/test_huge_weight.py::test_dcn_ranks_as_without_weights_if_they_depend_only_on_the_label`, `tests/unit/models/dcn_test.cc`

On 20,000 rows, of which 22% were positives with a weight of 10,000, the gate rejected the model. No release has this bug: it came with [the intercepts](../additive-parameters.md#intercepts).

The layers now and then lower a row's logit from 8 to about 0, with or without an intercept. A positive's weighted residual is then about 1,000, against about 30 for all negatives of its run.
The intercept's divisor held only the curvature, which is linear in a row's weight, so one such run raised the intercept by 1.6. It rose to 4.2, and fell by only 0.02 in each run after that.

The divisor now takes the larger of the curvature and the sum of the squared gradients, as AdaGrad does. Without weights, that is the curvature, as before.

| The positives' weight; held-out log-loss over the constant's | Without an intercept | Before | With that divisor |
|---|---|---|---|
| 1,000 | 0.913 | 0.935 | 0.912 to 0.920 |
| 10,000 | 0.950 to 0.961 | 1.36 to 1.41, rejected | 0.935 to 0.957 |
| 100,000 | 0.966 to 1.000 | Not run | 0.961 to 1.023 |
| 1,000,000; median of 16 seeds | 0.98 | 1.40 in one run, rejected | 0.99 |

At 1,000,000 the layers themselves were unstable. The worst run had 2.6 without an intercept and 5.8 with that divisor, and the gate rejected 3 of 28 runs.
Muon's steps have one length, so the negatives lower every logit until a heavy positive is mispredicted.

A factor on one label's weights multiplies every row's odds by that factor, and changes nothing else. So if the weights make a label over 128 times rarer than its rows are, the workers now divide each label's weights by their mean,
and add the logarithm of the ratio to the logit. The stored model and all reported figures are for the actual weights. Strong sampling of the non-clicks is the same case.

| The positives' weight; 4 seeds on each of two generators | Before | Now |
|---|---|---|
| 1,000,000 | 0.962 to 4.2; 0.967 to 0.968 | 0.955; 0.963 to 0.967 |
| 1,000 | 0.910 to 0.927; 0.931 to 0.970 | 0.908 to 0.909; 0.927 to 0.931 |
| 0.001 | 0.918 to 0.922; 0.945 to 0.946 | 0.917 to 0.918; 0.943 to 0.944 |
| 0.0001 | 0.935 to 0.937; 0.956 to 0.957 | 0.933 to 0.934; 0.955 to 0.956 |

That does not apply to several labels, to fractional ones, or to an aggregated log whose rows are split.

**Cost:** after a mispredicted heavy row, that worker's steps of the intercept are shorter, and follow a drift more slowly, until the row's square has decayed by 2% a run.
