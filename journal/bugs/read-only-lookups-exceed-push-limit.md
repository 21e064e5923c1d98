# Lookups without gradients exceed the size limit of a push

- **Status:** open
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the fixes to input and clients
- **Test:** `tests/cluster/test_frozen_embedding.py::test_lookups_without_gradients_may_exceed_the_size_of_a_push`
- **Known issue:** Unlike in 0.3.0, a PyTorch training unit that reads over 240 MiB of rows without gradients raises `ValueError`.

A regression of [the fix for frozen embeddings](frozen-embedding-expires.md), which stays because that bug lost a model's rows. Each key that is read is
pushed with a row of zeros. A push of keys without values is left to try.

**Cost:** none.
