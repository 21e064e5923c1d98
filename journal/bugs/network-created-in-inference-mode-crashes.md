# `train_unit` raises `AttributeError` for a network created in inference mode

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** a tester of the fixes
- **Test:** `tests/cluster/clients/test_network_state.py::test_network_is_created_and_run_in_inference_mode`

The placeholder was an inference tensor, whose view has no `grad_fn`. No release had this bug.

**Fix:** the accumulator is looked up only by a lookup that records a graph.

**Cost:** none.
