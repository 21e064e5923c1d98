# Some ways to zero gradients do not reach an embedding's rows

- **Status:** open
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the fixes to input and clients
- **Test:** `tests/cluster/test_network_state.py::test_zero_grad_discards_the_gradients_of_a_failed_backward_pass`
- **Known issue:** An embedding's gradients survive `zero_grad()` after a failed `backward()`, a `foreach` optimizer's `zero_grad(set_to_none=False)`, and `grad.data.zero_()`.

A unit pushed 6 where `torch.nn.Embedding` has the gradient 1, as in 0.3.0. After an error autograd skips its queued callbacks, so the pending gradients join
the next pass; clearing them in `zero_grad()` is left to try. The other two calls bypass [the observed `zero_`](embedding-ignores-zero-grad.md), and have no test.

**Cost:** none.
