# An embedding's placeholder gets a NaN gradient

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the fixes to clients
- **Test:** `tests/cluster/clients/test_frozen_embedding.py::test_loops_over_parameters_include_the_rows`, `tests/cluster/clients/test_frozen_embedding.py::test_state_loads_into_a_module_without_the_embedding`

[The placeholder](placeholder-breaks-parameter-loops.md) has the value 0, where a square root has no derivative, and had the gradient 0, which cannot be normalized.
`clip_grad_norm_` spread the NaN to all parameters, and the unit's update was refused. No release had this bug.

**Fix:** during a unit, a hook replaces its gradient with 1e-18.

The report also showed that a strict `load_state_dict` into a module without the embedding fails. No fix serves all programs. A loop over `parameters()` can
[freeze an embedding](frozen-embedding-is-trained.md) only if it has a parameter, and programs look up each parameter's name in `state_dict()`, so the entry must exist.
The parent module creates that dictionary, and the loading module runs no code of spotps, so nothing can hide the entry from it.

**Cost:** a program that normalizes each gradient and then clips their total norm counts one more for each embedding.

**In 0.5.0:** the rows are [an ordinary parameter](../embedding-parameter.md). Its gradient is that of `torch.nn.Embedding`. So is its one entry in `state_dict()`, which a module without the embedding ignores only with `strict=False`; that is PyTorch's rule for every parameter.
