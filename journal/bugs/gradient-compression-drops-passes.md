# Compressing all gradients drops an embedding's backward passes

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the fixes to clients
- **Test:** `tests/cluster/clients/test_row_gradients.py::test_random_operations_give_the_gradient_of_a_local_embedding`

A loop that kept the top 1% of each gradient pushed 2 of 8 passes, and a sum of float16 copies only the last. No release had this bug:
[a flag](backward-after-restore-pushes-discarded-gradient.md) that the program had erased counted as a discarded pass.

**Fix:** a flag is unset only while it is -0.0, and the flags alternate with guards of 0.0. If a guard or the unused first flag changes, all passes are pushed, as in 0.3.0.
A flag is above its guard, so a monotonic function cannot make it -0.0 unnoticed. One gradient takes at most half of the flags, since a sum of two
gradients of 300 passes had lost the first. A function that subtracts a saved gradient of zeros still has the bytes of omitting it.

**Cost:** the placeholder has 512 values. Discarded passes are pushed, as in 0.3.0, after [an unobserved reset](zero-grad-keeps-failed-backward.md) and after
[compression, centering or a sum that starts at 0](noise-restores-discarded-gradient.md).

**In 0.5.0:** the rows are [an ordinary parameter](../embedding-parameter.md). The compressed gradient is pushed.
