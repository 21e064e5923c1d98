# `set_metrics` without `label_sum` got a good model rejected

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** a tester of the fixes for jobs
- **Test:** `tests/cluster/clients/test_custom_validation.py::test_omitted_label_sum_is_that_of_the_validation_rows`

A Python validation unit called `set_metrics(example_count, loss_sum)`. The default `label_sum=0` stood for "absent", so the gate took
every label for 0 and the best constant's loss for 0, and rejected the model, as release 0.3.0 does.

The default is now `None`, for which a validation unit takes the weighted mean label of its rows. (The first fix ignored the weights, and a tester had it publish a bad model.) Training units keep 0: a label sum there turns
on a check of divergence that assumes a log-loss. C++ passes the whole `UnitMetrics`, and is unchanged.

**Cost:** none.
