# Rows of weight 1 count too much in units that have no other weight

- **Status:** fixed
- **Severity:** 1
- **Area:** Built-in models
- **Found by:** the tester of the built-in models
- **Test:** `tests/cluster/models/test_row_weights.py::test_scaling_all_weights_does_not_change_the_model`

With rare clicks of weight 3, a published model predicted 0.60 of the weighted clicks, and 1.13 with all
weights doubled.

An empty array of weights stands for all ones, and `normalize_examples` divided only the stored weights by the
job's `weight_scale`. It now fills the array if that scale is not 1. The same weights times 1 and times 4 give
1.132 and 1.133.

Feature values had the same mistake: a run whose values were all 1 ignored `value_scale`, and `RunCollector`
now fills them too. The other readers of weights use `get_weight`.

**Cost:** in a job with weights or values, a run that has only ones now takes the time and the push size of
the other runs.
