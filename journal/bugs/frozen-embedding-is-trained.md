# requires_grad_(False) does not freeze an Embedding

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients and models
- **Test:** `tests/cluster/test_frozen_embedding.py::test_embedding_is_trained_only_while_it_requires_gradients`
- **Known issue:** `requires_grad_(False)` on a parent module does not freeze an `Embedding` or `FieldEmbedding`; call it on the embedding itself.

A warm start trained the rows of an embedding after `embedding.requires_grad_(False)`. PyTorch's method visits only parameters,
and a sparse module has none. Sparse modules now override it, and record no lookups while they are frozen.

A parent's method does not call its children's, so that case is open. An empty parameter would receive it, but would also appear
in `parameters()` of existing programs, whose initialization loops, gradient loops and `Dense` layouts do not expect it.

**Cost:** a program that already makes this call no longer trains that table.
