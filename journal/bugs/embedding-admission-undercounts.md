# `spotps.torch.Embedding` counts an ID once for each lookup

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_torch.py::test_embedding_counts_every_occurrence_for_admission`

IDs that occurred 100 times in one unit were not admitted at `--admission-count 5`, because the module removed duplicates before
the client counted. `Embedding` and `FieldEmbedding` now pass the counts of every key that is not in the unit's examples. Keys of
the examples still count as often as they occur there, however often they are looked up.

**Cost:** with admission only, a set difference for each lookup.
