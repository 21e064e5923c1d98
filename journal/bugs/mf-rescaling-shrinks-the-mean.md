# The rescaling of an mf warm start also shrinks a mean that has not changed

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of the client fixes
- **Test:** `tests/cluster/models/test_rating_scale_change.py::test_warm_start_keeps_a_mean_that_does_not_shrink`

A regression from [the rescaling](mf-warm-start-on-far-smaller-ratings.md), which compared only variances. With a mean of 103 and a
12 times smaller spread, the intercept fell to 8.7, and the model was rejected with an RMSE of 0.073; 0.3.0 has 0.051. The model is
now rescaled only if the ratings' mean is small too.

**Cost:** none.
