# With a low negative sampling rate, the gate publishes a ruined model

- **Status:** fixed
- **Severity:** 1
- **Area:** Built-in models
- **Found by:** the tester of the built-in models
- **Test:** `tests/cluster/models/test_row_weights.py::test_gate_rejects_a_ruined_model_at_a_low_sampling_rate`

At a rate of 0.001, a model that was 23 standard errors worse than the constant was published.

The margin has a floor, a likelihood ratio of 1,000. It was divided by the effective row count, which the
heavy non-clicks set, while the mean loss is per unit of weight. The floor was thus 3.5 times the whole gain
of a good model. The weighted loss sum is a log-likelihood once it is divided by the dispersion of the
weighted clicks, which is 1 without weights. The floor now uses that. The false rejections of
`LossComparisonTest` stay within their limit.

The comparisons with `--init-model` and on training rows share the code. The floor of `mf` is relative to the
constant's loss, and was right.

**Cost:** none.
