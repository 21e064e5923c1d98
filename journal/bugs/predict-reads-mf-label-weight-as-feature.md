# `predict` reads an `mf` file's `RATING:WEIGHT` as a feature

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** the tester of the models
- **Test:** `tests/cluster/input/test_label_weights.py::test_rating_weights_are_no_features`

It has the cause, the fix and the cost of [the same mistake for clicks](predict-libsvm-weights.md).
