# Saved gradients fail to load, and batched gradients raise

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the input and clients
- **Test:** `tests/cluster/clients/test_network_state.py::test_batched_gradients_of_all_parameters_do_not_raise`, `tests/cluster/clients/test_network_state.py::test_saved_gradients_load_as_plain_tensors`

`torch.autograd.grad(..., is_grads_batched=True)` over all parameters raised, because an embedding called `detach()` on the batched gradient of its rows.
PyTorch 2 also saved [the observed `zero_`](embedding-ignores-zero-grad.md) as an attribute of the placeholder's gradient, and `torch.load` refuses a function by default.
No release had these bugs.

**Fix:** the rows' gradient is copied under `no_grad`, and the placeholder's gradient has an empty pickled state. The second test shows its bug only with PyTorch 2.

**Cost:** attributes that a program sets on that gradient are not saved during the unit, as with PyTorch 1.13.
