# `predict` drops a first LIBSVM feature that is one-hot in the indexes 0 and 1

- **Status:** open
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/test_one_hot_first_libsvm_feature_dropped.py::test_one_hot_first_feature_is_scored_or_refused`
- **Known issue:** With a `label:weight` model that lacks index 0 or 1, `predict` drops the first feature of unlabeled LIBSVM rows if it is one-hot in these indexes.

Of the unlabeled rows, 90% started with `1:1` and 10% with `0:1`; the prediction was 0.331 instead of 0.997. `start_with_absent_indexes` takes an
absent index in a tenth of the rows as proof of weights. 0.3.0 drops the feature too.

No fix was tried. **Cost:** none.
