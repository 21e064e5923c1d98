# Concurrent backward passes lose gradients of an embedding's rows

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** a tester of the fixes
- **Test:** `tests/cluster/clients/test_network_state.py::test_concurrent_backward_passes_keep_all_gradients`

Four threads that called `backward()` within one unit pushed 3,995 of 4,000 gradients.
No release had this bug, which [the fix for `zero_grad()`](embedding-ignores-zero-grad.md) caused: the end of a pass cleared the pending gradients of all passes.

**Fix:** a pass discards only its own, and a lock guards the sums.

**Cost:** none measured.
