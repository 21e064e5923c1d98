# For a model with weights, one repeated index makes `predict` drop every first feature

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the fixes to input and clients
- **Test:** `tests/cluster/input/test_label_weights.py::test_repeated_first_index_is_no_label_for_a_model_with_weights`

One such row made 201 of 201 predictions wrong, with exit status 0. `detect_ignored_weights` takes a repetition as proof of a label. With 20% of such rows, 0.3.0 is wrong too.

No reading is always right: the bytes are also those of a legal `label:weight` file in which one row has a feature whose index equals its label, as rows in the model's
own training format often do. Only a refusal, as [for models without weights](frequent-repeated-index-drops-first-features.md), avoids both errors. It would also refuse those
files, which are scored correctly today, and was not tried.

**Cost in 0.4.0:** none.

**Fix in 0.5.0:** that refusal. A repeated token is no evidence unless every row has one; an index with two values [still is](../review-of-input-0.5.0.md), so most files
in the model's own layout need no option.
