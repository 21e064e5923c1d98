# Some ways to zero gradients do not reach an embedding's rows

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the fixes to input and clients
- **Test:** `tests/cluster/test_network_state.py::test_zero_grad_discards_the_gradients_of_a_failed_backward_pass`, `tests/cluster/test_row_gradients.py::test_random_operations_give_the_gradient_of_a_local_embedding`

A unit pushed 6 where `torch.nn.Embedding` has the gradient 1, as in 0.3.0. After an error autograd skips its queued callbacks, so the pending gradients joined
the next pass. A `foreach` optimizer and `grad.data.zero_()` bypassed [the observed `zero_`](embedding-ignores-zero-grad.md).

**Fix:** only autograd's task owns a pending gradient, so it ends with its pass. [Flags](backward-after-restore-pushes-discarded-gradient.md) cover the other two.

**Cost:** none.
