# `backward()` raises with the default dtype float16

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the fixes to clients
- **Test:** `tests/cluster/clients/test_network_state.py::test_embedding_trains_with_the_default_dtype_float16`

A regression of [the fix for restored gradients](restored-gradients-lose-rows.md). `compute_direction` took the cosine of integers in the default dtype,
which PyTorch 1.13 lacks for float16 on a CPU. It now uses float64.

**Cost:** none.
