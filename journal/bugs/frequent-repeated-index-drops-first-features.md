# `predict` drops every first feature if a tenth of the rows repeat their first index

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/input/test_label_weights.py::test_frequently_repeated_first_index_is_ambiguous`

Unlabeled LIBSVM rows all started with the index 0 or 1, and 20% repeated it. That still [counted as proof](repeated-index-drops-first-features.md) of
`label:weight`, so 2,000 of 2,000 predictions differed from 0.3.0's, with exit status 0.

If the model has both indexes, both readings are legal, and the file is now refused with the way to choose each. A repetition decides only if the
model lacks one of the indexes with which rows start.

**Cost:** such rows need a label, or `--weight-column label`.
