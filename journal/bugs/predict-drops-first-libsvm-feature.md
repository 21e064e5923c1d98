# `predict` drops the first feature of LIBSVM rows without labels

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** the tester of the models
- **Test:** `tests/cluster/test_label_weights.py::test_click_weights_are_no_features_and_features_are_no_weights`

It has the cause, the fix and the cost of [the same mistake for clicks](predict-libsvm-weights.md).
