# `copy.deepcopy` of an embedding's gradient raises `TypeError`

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** a tester of the fixes
- **Test:** `tests/cluster/clients/test_network_state.py::test_gradients_can_be_deep_copied`

The gradient's `zero_` attribute referred to `RowGradients`, which has a lock. No release had this bug.

**Fix:** a copy or a pickle gets the plain `zero_`.

**Cost:** none.
