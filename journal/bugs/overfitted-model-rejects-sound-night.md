# A model that has fitted only noise rejects every later night

- **Status:** open
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** [a review of the value ranges and the gate](../review-of-models-0.5.0.md)
- **Test:** `tests/cluster/models/test_label_check.py::test_model_without_signal_does_not_reject_the_next_night`
- **Known issue:** A model that has fitted mostly noise, as with a high `--learning-rate`, can reject sound later nights; pass `--validation`.

Its scores vary and are unrelated to the new labels, exactly as those of a good model are after a corrupt night. The message names the remedies. 0.4.0 published these nights.
A fix needs a model to store how well it predicted unseen rows.
