# On drifting logs, predicted clicks differ from a sequential model's by over 3%

- **Status:** open
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the quality suite
- **Test:** `tests/cluster/models/test_quality_targets.py::test_predicted_clicks_on_a_drifting_log_are_near_the_sequential_ones` (expected to fail)
- **Known issue:** On drifting logs, predicted clicks can differ from a sequential model's by 12%.

On eight seeds of `click_farm` with 800,000 rows, `lr` predicts 0.88 to 1.03 times the clicks of tuned
sequential AdaGrad. These jobs have no delay, and with the reference's rate they are within 0.4%. The cause is
the searched initial accumulator, which the reference fixes at 1. The job's loss is the lower one on six of
the seeds.

Tried: not searching the accumulator. The ratios are then 0.99 to 1.07, so two seeds still miss. Those two
also keep only 94% and 97% of the gain, and three others get 0.3% worse. That was not kept. Searching on all
rows gives 0.89 to 1.04, and a prior four times as strong 0.94 to 1.04, so each still misses on four seeds.

Replacing the searched accumulator by 1, with the rate divided by its fourth root, puts six seeds within 2.1%. The other two rise to 1.06 and 1.08 and keep
92% and 97%, and seven lose gain, so that was not kept either. The reference itself is this sensitive: on the test's seed, its next rate keeps 99.4% of the gain and predicts 0.949 of the clicks.

[The falling rate, centering and whitening](../custom-preconditioner.md#lr-and-fm) of `dcn` lose gain on these logs.

**Cost:** none.
