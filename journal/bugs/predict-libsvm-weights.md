# `predict` takes LIBSVM's `LABEL:WEIGHT` for a feature

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_label_weights.py::test_click_weights_are_no_features_and_features_are_no_weights`

For `predict`, a first token counted as `LABEL:WEIGHT` only if every sampled row had one with a binary label. So
the training file of an `mf` model, or one with some plain labels, was scored with its labels as features; and rows
without labels lost a first feature with the index 0 or 1.

`detect_ignored_weights` now decides from evidence. A first token that is no label of the model's type shows that
there are none. A plain label, a first index that recurs in its row, or one that the model lacks, shows that there
are. `mf` rows of two tokens have none. Labels and weights that both vary, before features that are all 1, are
labels. Anything else is refused with both readings, unless `--weight-column label` is given.

Not changed: rows of bare indexes must start with a label, as their error message says.

**Cost:** ambiguous rows that were scored, rightly or wrongly, are refused.
