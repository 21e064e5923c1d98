# A worker that joins late scores `--init-model` with the random values of a new `Dense` module

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_custom_gate.py::test_new_worker_scores_init_model_without_an_added_module`

A warm start added a tower. A replacement worker reported a loss of 0.650 for `--init-model` instead of 0.612, which halved the gain that `--max-regression` protects.

That worker found no header in `--init-model`, and kept the module's own values. A worker that had trained loaded zeros instead, also into the buffers. With `weight_norm` those gave NaN, and `set_predictions` ended the worker.

**Fix:** in such a unit, every worker gives the module parameters of 2^-40 and its initial buffers. If a program still computes NaN from `--init-model`, the unit reports no loss, and the gate is inconclusive.

**Cost:** none.
