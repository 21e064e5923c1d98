# Unlabeled LIBSVM rows that all start with the index 0 can be refused

- **Status:** open
- **Severity:** 3
- **Area:** Input
- **Found by:** the [review of evaluation](../review-of-evaluation-0.5.0.md)
- **Test:** `tests/cluster/input/test_label_weights.py::test_first_index_0_of_every_training_row_needs_no_option_beside_a_sparse_index_1` (expected to fail)
- **Known issue:** `predict` refuses unlabeled LIBSVM rows that all start with the index 0 if only some training rows have the index 1. Pass `--unlabeled`.

A model stores the fewest features with the indexes 0 and 1 together that a sampled row has. Here that is 1, so a row with both indexes
is typical without its first token too. A minimum for each index would decide it. Release 0.4.0 read the first token as a feature.
