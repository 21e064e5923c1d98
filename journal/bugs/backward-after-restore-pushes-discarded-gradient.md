# A backward pass after a restore of gradients also pushes the discarded ones

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the fixes to clients
- **Test:** `tests/cluster/clients/test_network_state.py::test_backward_pass_adds_to_a_restored_gradient`, `tests/cluster/clients/test_row_gradients.py::test_random_operations_give_the_gradient_of_a_local_embedding`

As in adversarial training: backward, save, `zero_grad()`, backward, restore, backward. The row got 11 instead of 3, as in 0.3.0. The direction of the
placeholder's gradient could name only the passes between two resets, and any mixture selected all.

**Fix:** each backward pass sets its own element of that gradient, its flag, and is pushed if the flag is set at the unit's end. Copying and adding
need no hooks. The other elements are -0.0, so a flag survives an underflow; with negative flags among +0.0, the random test lost passes in a sum.
Reading other zeros as a reset [lost gradients](gradient-compression-drops-passes.md), and was undone.

Scaling and clipping do not reach the rows, as in 0.3.0. Reading a flag as a coefficient was rejected: `grad /= grad.norm()` would multiply the rows by 1e18.
The test compares with `torch.nn.Embedding`, and passes with PyTorch 1.13 and 2.10.

**Cost:** the placeholder has 512 values instead of 4, and each pass over a retained graph keeps its own gradient. After 128 passes in one unit the flags
may be reused, so a restored copy may include discarded passes; resets stay exact. [Noise](noise-restores-discarded-gradient.md) sets all flags.
