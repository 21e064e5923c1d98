# Unlabeled LIBSVM rows that all start with the index 0 can be refused

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the [review of evaluation](../review-of-evaluation-0.5.0.md)
- **Test:** `tests/cluster/input/test_label_weights.py::test_first_index_0_of_every_training_row_needs_no_option_beside_a_sparse_index_1`

A model stored the fewest features with the indexes 0 and 1 together that a sampled row has. Here that is 1, so a row with both indexes
was typical without its first token too. Release 0.4.0 read the first token as a feature.

**Fix:** the model also stores the minimum for each of the two indexes.

**Cost:** two numbers in `model.json`.
