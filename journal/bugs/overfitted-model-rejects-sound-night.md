# A model that has fitted only noise rejects every later night

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** [a review of the value ranges and the gate](../review-of-models-0.5.0.md)
- **Test:** `tests/cluster/models/test_label_check.py::test_model_without_signal_does_not_reject_the_next_night`

Its scores vary and are unrelated to the new labels, exactly as those of a good model are after a corrupt night. 0.4.0 published these nights.

**Fix:** a job already measures how it ranks rows before it trains on them. If a label's progressive AUC is below 0.53, in a first job or after a model with the same record, the model's `job_settings` say so.
The slope of that label then rejects nothing. A corrupt night cannot give a good series that record.

**Not covered:** models of earlier releases, `mf`, which has no AUC, jobs with a weight column, whose AUC may be low by chance, and a model that memorized its rows over several epochs. Their next night needs
`--validation` rows on which it has a gain, or `--max-regression inf`.
