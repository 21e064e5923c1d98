# requires_grad_(False) does not freeze an Embedding

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients and models
- **Test:** `tests/cluster/clients/test_frozen_embedding.py::test_embedding_is_trained_only_while_it_requires_gradients`

A warm start trained the rows of an embedding after `embedding.requires_grad_(False)`. PyTorch's method visits only parameters,
and a sparse module had none. Overriding the method missed a parent's call and a loop over `parameters()`.

A sparse module now has [a placeholder parameter](placeholder-breaks-parameter-loops.md), whose `requires_grad` decides. It is left out of
`Dense` layouts.

**Cost:** a program that already freezes an embedding in one of these ways no longer trains that table. `parameters()` has one more
entry for each embedding, and a trained lookup copies its output once more.
