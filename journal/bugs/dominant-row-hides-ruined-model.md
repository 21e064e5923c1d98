# One row with most of the weight keeps the gate from rejecting a model

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the developer of [the fix for one huge weight](one-huge-weight-ruins-model.md)
- **Test:** `tests/cluster/models/test_row_weights.py::test_huge_validation_weights_do_not_hide_a_ruined_model`

A model that was trained on inverted labels was published with a validation log-loss of 1.87, against the constant's 0.011. One of the 10,000 validation rows had the
weight 1e6, so the margin was that of a single observation.

**Failed attempts:**

- Ignoring the dominant rows. With about 10 clicks of weight 199 in 2,000 rows, that rejected the true weighted mean in 67% of the trials.
- Applying the margin of the other rows, if they reject the model and their constant also beats it on the dominant rows. That [rejected sound models](dominant-rows-reject-sound-model.md) and was reverted.

If labels depend on the weight, the light rows are a biased sample, so a model that minimizes the weighted loss can be far worse than a constant on them.

**Fix:** the gate has a third result, `inconclusive`, which does not publish; see [the general rule](../bounded-influence.md). It makes no claim about the model, so it needs neither attempt's assumption.
