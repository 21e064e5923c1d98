# An aggregated log with dominant rows is miscalibrated

- **Status:** open
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** [a review of the value ranges and the gate](../review-of-models-0.5.0.md), and an independent test of 0.5.0
- **Test:** `tests/cluster/models/test_huge_weight.py::test_counts_of_an_aggregated_log_keep_the_model_calibrated`
- **Known issue:** If a few rows have most of the counts of an aggregated log with over 1M rows or 4M features, the model is miscalibrated. Pass `--epochs 20`, or expand the counts.

A row was one step, whatever its count. If one row had 20% to 50% of the events, one epoch predicted 0.5 to 2.7 times the clicks, as in 0.4.0. Twenty epochs gave 0.8 to 1.13.

`lr` and `fm` now split such a log's heavy rows into copies that share the count, and shuffle them in one unit. That adds at most 2^19 rows, and the search sees the same copies.
`dcn` takes one step for a unit, so each of its rounds reads the whole log, at most 100M rows in all, and trains on its share of the copies.
The copies of a click and of its row's non-clicks must alternate, so an input that needs several units is trained as before.

On 24 logs of about 5,000 rows, `lr` predicts 0.88 to 1.02 times the clicks.

| Log; seeds 1 to 3 | Predicted over actual clicks | Held-out log-loss over that of the unaggregated events |
|---|---|---|
| `lr`, 5,000 rows, of which one has 31% to 39% of the events | 0.98; 0.96; 1.00 | Within 0.03% |
| `fm`, 1,100 rows, 48% to 54% | 0.95; 0.95; 0.99 | Within 0.06% |
| `lr`, 210,000 rows, 5% | 0.98; 1.01; 1.02 | +0.06%; +0.02%; +0.01% |
| That before the fix | 1.11; 1.19; 0.93 | +0.44%; +1.14%; +0.62% |
| `dcn`, 2,800 rows, 31% to 39% | 1.00; 0.99; 1.00 | -0.28%; -0.44%; -0.06% |
| That without copies | 1.42; 1.29; 1.24 | +8.2%; +9.3%; +10.4% |
| `dcn`, 110,000 rows, 5% | 0.99; 1.00; 1.00 | -0.07%; -0.10%; -0.07% |

Many steps would overfit a heavy importance weight, which stands for one event. So the planner splits only if the heaviest row has 1/256 of the weight, its features have 16 events of each label, and most rows are distinct.

## Logs of several units

Three logs of 1.4M rows had 3M events, of which one row had 24% to 30%. `lr` predicted 1.11, 1.00 and 1.01 times the clicks.
As a trial, a script split their 1,500 heaviest rows into 190,000 copies, and spread those over the file. That gave 1.02, 1.02 and 1.01, and 0.4%, 0.05% and 0.15% less log-loss.

So the fix is to give every unit a share of the heavy rows. It is not built: a sample misses single rows, so the planner would have to read every weighted input completely, and store those rows in the job.
