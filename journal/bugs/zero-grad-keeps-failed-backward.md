# Some ways to zero gradients do not reach an embedding's rows

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the fixes to input and clients
- **Test:** `tests/cluster/clients/test_network_state.py::test_zero_grad_discards_the_gradients_of_a_failed_backward_pass`, `tests/cluster/clients/test_row_gradients.py::test_unobserved_reset_discards_a_backward_pass`

A unit pushed 6 where `torch.nn.Embedding` has the gradient 1, as in 0.3.0. After an error autograd skips its queued callbacks, so the pending gradients joined
the next pass. A `foreach` optimizer and `grad.data.zero_()` bypassed [the observed `zero_`](embedding-ignores-zero-grad.md).

**Fix:** only autograd's task owns a pending gradient, so it ends with its pass.

**Left open by that fix:** the other two write the same bytes as the threshold `grad.data[grad.abs() < 1e-3] = 0`, and call no code of spotps. Taking zeros for a reset if `Dense` had
no gradient either was tried and undone: with a threshold, a network without `Dense` [trained no row](gradient-compression-drops-passes.md).

**Cost:** none.

**In 0.5.0:** the rows are [an ordinary parameter](../embedding-parameter.md). Every way to zero its gradient zeroes what is pushed.
