# Concurrent backward passes restore a discarded gradient

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the fixes to clients
- **Test:** `tests/cluster/clients/test_row_gradients.py::test_concurrent_passes_keep_all_gradients_while_the_parameter_grows`

After `zero_grad()`, 8 passes on threads also pushed the discarded pass in 2 of 400 units; 0.3.0 always pushes it. One pass saw another's
[flag](backward-after-restore-pushes-discarded-gradient.md) before that was recorded, and concluded that the program had replaced the gradient.

**Fix:** [only the gradient's own values](gradient-compression-drops-passes.md) show a replacement, so that record no longer exists.

**Cost:** none.

**In 0.5.0:** the rows are [an ordinary parameter](../embedding-parameter.md). No record of passes remains that a thread could restore.
