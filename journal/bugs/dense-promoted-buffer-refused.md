# A float32 buffer that a forward pass promotes to float64 fails every unit

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_dense_state.py::test_promoted_buffer_is_rounded_to_its_stored_type`

`self.mean = 0.9 * self.mean + 0.1 * float64_tensor` raised `ValueError`, where 0.3.0 rounded and trained. [The check that a value fits
the stored type](dense-buffer-values-replaced.md) required equality. No release had this bug.

**Fix:** a wider float is rounded to the buffer's stored type. Overflow, and an inexact conversion of another kind, still raise.

**Cost:** none against 0.3.0. A buffer keeps float64 precision only if it is registered as float64.
