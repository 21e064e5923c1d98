# One row with most of the weight keeps the gate from rejecting a model

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the developer of [the fix for one huge weight](one-huge-weight-ruins-model.md)
- **Test:** `tests/cluster/test_row_weights.py::test_huge_validation_weights_do_not_hide_a_ruined_model`

A model that was trained on inverted labels was published with a validation log-loss of 1.87, against the constant's 0.011. One of the 10,000 validation rows had the
weight 1e6, so the margin was that of a single observation.

**Fix:** up to 32 rows are dominant if each adds more variance than all lighter rows together. If at least 128 other rows reject the model, and their constant also beats it on the dominant
rows, the margin of the other rows applies. Such a model is worse than that constant however much the dominant rows count.

If the dominant rows favour the model, the margin stays, which breaks no promise: the sign of the difference then depends on those few labels, so it is within noise.
Ignoring those rows was tried. With about 10 clicks of weight 199 in 2,000 rows, it rejected the true weighted mean in 67% of the trials. The comparison with `--init-model` is unchanged.

**Cost:** the gate computes each row's loss twice.
