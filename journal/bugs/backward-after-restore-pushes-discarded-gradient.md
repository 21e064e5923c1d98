# A backward pass after a restore of gradients also pushes the discarded ones

- **Status:** open
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the fixes to clients
- **Test:** `tests/cluster/test_network_state.py::test_backward_pass_adds_to_a_restored_gradient`
- **Known issue:** If a PyTorch program restores saved gradients after `zero_grad()` and then adds to them, an embedding pushes the gradients of all the unit's backward passes.

As in adversarial training: backward, save, `zero_grad()`, backward, restore, backward. The row got 11 instead of 3, as in 0.3.0. The placeholder's gradient
then mixes two generations, so `get_sums` returns all. Selecting the restored generation before the next pass accumulates is left to try.
The tester also saw this with 100 passes in float16 after one `zero_grad()`.

**Cost:** none.
