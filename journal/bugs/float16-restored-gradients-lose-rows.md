# After `network.half()`, restored gradients lose an embedding's rows

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** a tester of the fixes
- **Test:** `tests/cluster/clients/test_network_state.py::test_saved_float16_gradients_are_restored`

The placeholder's gradient of 1e-18 is 0 in float16, so it had [no direction](restored-gradients-lose-rows.md). No release had this bug.

**Fix:** its scale is at least the dtype's smallest normal number.

**Cost:** in float16, each backward pass adds up to 6e-5 to the placeholder's four gradient values.
