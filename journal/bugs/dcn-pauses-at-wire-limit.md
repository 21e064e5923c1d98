# `dcn` pauses as diverged if one label's weights are 1e8 times the other's or more

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** a tester of the fixes
- **Test:** `tests/cluster/models/test_huge_weight.py::test_dcn_finishes_if_mispredicted_rows_have_gradients_above_the_wire_limit`, `tests/unit/models/dcn_test.cc`

With positives of weight 1e10, the job paused and advised lower learning rates. No release has this bug: 0.5.0 clamped a push above 3.2e9, which a client now refuses.

It had two causes:

1. The residual was `p - 1` in float32, which is 0 above a logit of about 17. Only the negatives then had a gradient, and lowered the logits at every step. It is now computed from the less likely label's probability.
2. A normalized weight may be 1e9, so a mispredicted row's gradient can exceed the limit in a sound model. With the first fix alone, 7 of 18 jobs with weights of 1e8 to 1e10 still paused.
   A run's gradients are now scaled down to half of the limit, though by no more than its largest weight, so a diverged model is still reported. None of 18 such jobs paused.

A lower limit of the weights was not built: it would change the predicted odds. At these ratios most predictions round to 1 in float32, as in 0.5.0.

**Cost:** one more pass over the gradients of a run that has a normalized weight above 1. It was not timed.
