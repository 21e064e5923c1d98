# dcn does not follow a change of the click rate late in its input

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/models/test_dcn_logs.py::test_each_label_follows_a_late_drift`

When the odds of a click doubled for the last tenth of 1M rows, `dcn` predicted 0.74 of the later clicks, and `lr` 1.00.

The dense layers' rate falls to 0, the embeddings' to 5%, and centering removes most of the embeddings' common gradient. So no parameter could move the mean prediction late in the job.

Each label now has an [intercept](../additive-parameters.md#intercepts) that keeps its rate, and the figure is 1.00. The mean prediction therefore reflects the last few percent of a log in time order, as `lr`'s does.
