# Lookups without gradients exceed the size limit of a push

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the fixes to input and clients
- **Test:** `tests/cluster/clients/test_frozen_embedding.py::test_lookups_without_gradients_may_exceed_the_size_of_a_push`

A training unit that read over 240 MiB of rows without gradients raised `ValueError`, because [the fix for frozen embeddings](frozen-embedding-expires.md)
pushed a row of zeros for each key. No release had this bug.

**Fix:** `Operation::kRenew` has only keys and their occurrence counts, and the server applies it as an update of zeros.

**Cost:** one more operation in the protocol and the write-ahead log. A key takes 12 bytes of the push's limit.
