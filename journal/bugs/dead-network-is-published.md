# A `dcn` model that gives every row the same prediction is published

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/models/test_gate_by_label.py::test_dead_network_is_rejected`

With `--hidden-units 2,2,2,2`, all ReLU units of a layer became inactive, and a model with an AUC of 0.500 passed. So did every night that continued it.

The gate only required a first model to be no worse than the constant.

**Fix:** it is also [compared with logistic regression](../one-gate.md#the-comparison-with-logistic-regression). The training is unchanged, so such a job ends with exit status 3.

**Cost:** a first `dcn` job reads a sample of its input again, during the export.
