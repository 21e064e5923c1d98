# Gradients that are saved and restored around `zero_grad()` lose an embedding's rows

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** a tester of the fixes
- **Test:** `tests/cluster/clients/test_network_state.py::test_saved_gradients_are_restored_after_zero_grad`

A program that summed its tasks' gradients itself, with `zero_grad()` between them, pushed only the last task's rows.
No release had this bug, which [the fix for `zero_grad()`](embedding-ignores-zero-grad.md) caused: it dropped the rows' gradients at once.

**Fix:** they are kept until the unit ends, and the placeholder's gradient selects among them: first by a direction for each reset, now by
[a flag for each pass](backward-after-restore-pushes-discarded-gradient.md).

**Cost:** as in 0.3.0, a combination of saved gradients pushes the unweighted sum of its backward passes.
