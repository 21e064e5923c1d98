# `train_unit` raises `AttributeError` under `torch.inference_mode()`

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** a tester of the fixes
- **Test:** `tests/cluster/clients/test_network_state.py::test_unit_runs_in_inference_mode`

No release had this bug, which [the fix for `zero_grad()`](embedding-ignores-zero-grad.md) caused: `enable_grad()` records no graph in inference mode,
so the placeholder's accumulator was not found.

**Fix:** the accumulator is looked up only by a lookup that records a graph.

**Cost:** none.
