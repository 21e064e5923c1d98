# The gate refuses a sound night after all effects of a weak label have changed

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** [the table of sound and broken nights](../one-gate.md#sound-and-broken-nights), with other seeds
- **Test:** `tests/unit/submit/quality_gate_test.cc`

Such labels contradict `--init-model`, so the night passes only if `--validation` shows that the new model beats both that model and the constant.
With log-normal weights and 5,000 validation rows of the label, 2 of 7 `dcn` nights failed that; one had an AUC of 0.605 and 2.3% less loss than the constant.

The test took three standard errors of the difference, which is right if both predictors may be wrong. Here the hypothesis is that the baseline is true, as the constant is for shuffled labels.
A likelihood ratio of 1,000 refutes that, whatever the model, and the gate now uses it for binary labels. In the unit test it finds over 90% of the real gains, against under 70% before, and at most 2 of 500 shuffled sets pass.
