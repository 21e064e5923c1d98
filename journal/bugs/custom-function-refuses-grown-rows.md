# A custom `autograd.Function` of `table_rows` raises if the parameter grew between lookups

- **Status:** open
- **Severity:** 3
- **Area:** Clients
- **Found by:** a comparison of 11 kinds of penalty with 0.5.0, on PyTorch 1.13 and 2.13
- **Test:** `tests/cluster/clients/test_row_gradients.py::test_custom_function_takes_a_grown_parameter` (one case is expected to fail)
- **Known issue:** If an embedding's parameter grew between lookups, `backward()` raises a shape error for an `autograd.Function`, a scripted function, a `torch.func` transform or a reentrant `checkpoint` that got the parameter itself. Pass `table_rows[:]`.

These get no view from `__torch_function__`, nor does `torch.as_tensor` with another type, so their gradient goes straight to [the one accumulator](../embedding-parameter.md#one-accumulator), which expects the first shape. 0.5.0 ran them,
because each growth made a new accumulator. That gave wrong gradients without an error under hooks and `inputs=`, which is worse.

Lookups inside such functions are not affected, nor is a parameter that grew only at its first lookup.
