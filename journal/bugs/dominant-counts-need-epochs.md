# An aggregated log with dominant rows is miscalibrated or not published

- **Status:** open
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** [a review of the value ranges and the gate](../review-of-models-0.5.0.md)
- **Test:** `tests/cluster/models/test_huge_weight.py::test_counts_of_an_aggregated_log_keep_the_model_calibrated`
- **Known issue:** If a few rows have most of an aggregated log's counts, pass `--epochs 20`, and with `--validation` also `--publish-inconclusive`.

A row is one step, whatever its count. If one row has 20% to 50% of the events, one epoch predicts 0.5 to 2.7 times the clicks, as in 0.4.0; an exact fit predicts 1.00 to 1.01 times.
Twenty epochs give 0.8 to 1.13. The gate cannot tell a count from an importance weight, so such validation rows have under 30 effective rows and are inconclusive even for a sound model.
