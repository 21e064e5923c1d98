# One feature value within the documented limit pauses the job

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of the built-in models
- **Test:** `tests/cluster/models/test_feature_values.py::test_one_value_at_the_limit_is_trained_on`, `tests/cluster/models/test_feature_values.py::test_scaling_a_real_column_does_not_change_the_loss`

A value of 2^63 - 1 paused the job with "training diverged". Accumulators are stored in the units of the raw
values, so its squared gradient exceeded the limit of a push.

The pushed sum of squares now saturates, and stops once the stored accumulator is near the limit of float32.
Such a key's steps then shrink less than AdaGrad's would: on 50,000 rows, a column times 1e18 is within 0.5%
of the unscaled one. Overflows of weights and losses are still reported. The factors' accumulator had the same
mistake.

**Cost:** one comparison for each repeated key of a push. This is on the path of `benchmarks/main_job`.
