# One repeated index makes `predict` drop the first feature of every row

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the fixes to input and clients
- **Test:** `tests/cluster/input/test_label_weights.py::test_repeated_index_does_not_turn_first_features_into_labels`

A regression of [the detection of weights](predict-scores-label-weight-with-unweighted-model.md). Unlabeled LIBSVM rows all started with the index 0 or 1,
and one repeated it. That counted as evidence of `label:weight`, and 1,001 of 1,001 predictions were wrong. A tenth of the rows must now give such evidence.

**Cost:** unlabeled rows of that kind need a label if a tenth of them repeat their first index.
