# `predict` takes a first feature for `label:weight`

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_label_weights.py::test_first_feature_beside_index_0_is_not_dropped`

With a model that was trained on `label:weight`, unlabeled rows that all start with the index 0 or 1 lost that feature. One row with an index that the
model lacks counted as proof of weights for the whole file, and so did varying first tokens before binary features.

**Fix:** an absent index counts only if it starts every row, or a tenth of the rows without the other index following it. Varying tokens count only
for ratings. The other cases are refused as ambiguous. **Cost:** if the model has both indexes and no sampled row repeats its label as an index, a
weighted file needs `--weight-column label`.
