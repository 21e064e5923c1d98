# The gate publishes some warm starts on shuffled labels

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** [the table of sound and broken nights](../one-gate.md#sound-and-broken-nights)
- **Test:** `tests/cluster/clients/test_custom_gate.py::test_shuffled_night_is_rejected_if_its_units_report_only_a_loss`, `tests/cluster/clients/test_custom_gate.py::test_shuffled_training_labels_are_rejected_with_few_validation_rows`
- **Known issue:** Shuffled labels can pass the gate if `--init-model` has almost no gain itself, or if it is a custom model whose job had no `--validation` or was of release 0.5.0.

| Night | Why it passed | Now |
|---|---|---|
| A custom job without predictions, whose `--data` and `--validation` are both shuffled; 3 of 3 | The check of the labels needs `--init-model`'s scores. Its mean loss alone looks as it does after a change of the click rate. | Rejected: the model has no gain, and `--init-model` [has recorded one](../one-gate.md#recorded-quality). |
| A custom job's shuffled conversions, with log-normal weights and about 5,000 sound validation rows of that label; 1 of 3 weightings | No unit scores training rows with `--init-model`, so only the loss on those rows could show the damage, and it was within the margin. | Rejected: its training rows have an AUC of 0.5, and `--init-model` has recorded a higher one. |
| `dcn` with shuffled conversions, log-normal weights and no `--validation`; 2 of 7 runs with seeds 1, 3, 4 and 5, both with seed 1 | In the examined run, `--init-model` had a gain of 1% for that label, and scores that deviated by 0.20, which the check exempts. | Still published. On its 10,000 rows the slope has a standard error of about 0.17, so a lower limit would hardly help. |
