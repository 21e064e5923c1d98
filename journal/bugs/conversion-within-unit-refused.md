# `network.double()` within `train_unit` raises `ValueError`

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** a tester of the fixes
- **Test:** `tests/cluster/clients/test_network_state.py::test_network_is_converted_within_a_unit`

PyTorch replaces a parameter's accumulator when its dtype changes, and `RowGradients` had hooked the previous one. No release had this bug.

**Fix:** each lookup hooks its own graph's accumulator, if that is new.

**Cost:** none.
