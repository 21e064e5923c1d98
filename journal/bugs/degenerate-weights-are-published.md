# Degenerate row weights publish a constant model

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of the input and the clients
- **Test:** `tests/cluster/models/test_row_weights.py::test_model_is_rejected_if_one_label_has_all_the_weight`, `tests/cluster/models/test_row_weights.py::test_subnormal_weights_train_like_weights_of_1`

On 150,000 rows whose clicks had the weight 0, the model predicted 3e-6. With all weights 1e-38 it predicted the mean. Release 0.3.0
does the same.

The gate's check for a single label counted rows of weight 0; commits now report those separately. The planner replaced a subnormal
scale of the weights by 1; it now keeps any positive one.

**Cost:** two fields of `UnitMetrics`, and one more pass over the weights of a run that has any.
