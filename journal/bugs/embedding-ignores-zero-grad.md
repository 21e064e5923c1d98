# `zero_grad()` and `backward(inputs=...)` do not reach an embedding's rows

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_network_state.py::test_embedding_has_the_gradient_of_a_local_one`, `tests/cluster/clients/test_row_gradients.py::test_random_operations_give_the_gradient_of_a_local_embedding`

An embedding pushed gradients that `zero_grad()` had discarded, and stayed untrained under `backward(inputs=parameters)`. Its gradients accumulated in
tensors that are not among `parameters()`.

**Fix:** `RowGradients` accumulates them when the placeholder parameter's gradient does, and discards them when that is set to `None` or gets `zero_()`.
Testing it for 0 was rejected: a loop that centers all gradients would leave the embedding untrained. Assigning the results of
`torch.autograd.grad` to `grad`, which trained no row, raises `ValueError`.

**Cost:** a copy of each lookup's gradient. A program that calls `zero_grad()` after `backward()` within `train_unit` now loses that gradient, as it
always did for `Dense`.

**In 0.5.0:** the rows are [an ordinary parameter](../embedding-parameter.md). An assigned gradient is pushed.
