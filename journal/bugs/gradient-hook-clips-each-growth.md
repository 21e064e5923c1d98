# A clipping hook of `table_rows` runs once for each growth of the parameter

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_row_gradients.py::test_hook_of_a_growing_parameter_clips_the_sum_of_all_uses`; `tests/cluster/clients/test_torch_differential.py`

A hook that clamps to 1 let a shared ID get 3. Each growth gave the parameter a new accumulator node, and autograd runs a tensor's hooks at each.

**Fix:** the parameter keeps [one accumulator](../embedding-parameter.md#one-accumulator) for the whole unit. That entry has the options and the cost.
