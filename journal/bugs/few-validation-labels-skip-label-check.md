# A `--validation` with few conversion labels turns off the check of the training labels

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/models/test_gate_by_label.py::test_validation_that_shows_no_gain_keeps_the_check_of_the_labels`

About 85 validation rows had a conversion label, and on them `--init-model` was by chance above the constant's loss. A night with shuffled conversions was then published.

The exemption from the check compared those two losses without a margin. It also applied whenever `--validation` was shuffled like the training rows.

**Fix:** only a model that significantly beats both the constant and `--init-model` is exempt. If the rows show no gain of `--init-model`, the new model may still not be significantly worse than it.

**Cost:** after a real change of all effects, `--validation` needs enough rows to show the new model's gain.
