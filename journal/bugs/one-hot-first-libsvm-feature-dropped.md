# `predict` drops a first LIBSVM feature that is one-hot in the indexes 0 and 1

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_one_hot_first_libsvm_feature_dropped.py::test_one_hot_first_feature_is_scored_or_refused`

Of the unlabeled rows, 90% started with `1:1` and 10% with `0:1`; the prediction was 0.331 instead of 0.997. `start_with_absent_indexes` takes an
absent index in a tenth of the rows as proof of weights. 0.3.0 drops the feature too.

**Fix:** an absent index is no proof if every first token has the value 1. Such rows are refused with both readings. So are weighted rows with over 90%
clicks, which have the bytes of unlabeled rows with a dense feature 1. **Cost:** both need `--weight-column label`, unless a sampled click has the
feature 1 or the model lacks it.
