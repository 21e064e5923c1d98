# `predict` scores `LABEL:WEIGHT` as a feature if the model was trained without weights

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/input/test_label_weights.py::test_weights_are_no_features_for_a_model_without_weights`, `tests/cluster/input/test_label_weights.py::test_weights_without_evidence_are_no_features_for_a_model_without_weights`, `tests/cluster/input/test_label_weights.py::test_weights_of_one_label_are_no_features_for_a_model_without_weights`, `tests/cluster/input/test_label_weights.py::test_weights_of_one_label_are_no_features_for_a_released_model`

1,261 of 5,000 predictions were wrong, because `1:3` was read as the feature 1. [The detection](predict-libsvm-weights.md) ran only for a model with weights.

**Fix in 0.4.0:** if training would detect weights, and in a tenth of the rows the first index recurs or is -1, they are weights. If only an index that the model lacks suggests
them, the file is refused with both readings, as it is if [only a repetition](frequent-repeated-index-drops-first-features.md) does.

**Open in 0.4.0:** without such evidence, the rows have the bytes of unlabeled rows that 0.3.0 scores correctly, so they are neither refused nor read otherwise.
No fix is possible: for a model with the features 1 and 2, `1:3 2:1` is both a legal unlabeled row and a click of weight 3, and the two need different predictions.

**Cost in 0.4.0:** unlabeled rows that start with a real feature 1, or a tenth of them with an unknown feature 0 instead, need a label.

**Fix in 0.5.0:** rows whose labels and weights vary require `--weight-column label` or `--unlabeled`, unless [one reading is excluded](../review-of-input-0.5.0.md).

Rows with one label or one weight have the bytes of dense or one-hot unlabeled rows, so the file alone cannot decide. The model now can: it stores how often every
sampled training row had the indexes 0 and 1. Rows that reach this count only with their first token are unlabeled. In any other such file, the first row whose two
readings have different predictions is refused, wherever it lies.

**Cost in 0.5.0:** sparse unlabeled rows whose first 16 KiB all start with the index 0 or 1, such as the single row `1:1 5:1`, need `--unlabeled`.

**Released models** lack the count until a warm start. For them, `1:3 2:1` as a dense row and as a click of weight 3 are the same bytes beside the same model. They first kept their release's
reading, and so the wrong answer. They now follow the same rule with a count of 0, which deleted their branch and its heuristic (`has_one_index_1`). So does `read_examples` without a model.

**Cost:** with such a model, or none, unlabeled rows that all start with the index 0 or 1 need `--unlabeled`. Labeled rows, and files in which some row starts with another index, need nothing.
