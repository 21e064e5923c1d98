# A few rows of extreme weight pause an `fm` job

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of the fixes to models
- **Test:** `tests/cluster/models/test_row_weights.py::test_fm_trains_if_a_few_rows_have_all_the_weight`

0.1% of the rows had 1e30 times the others' weight, and the job paused as diverged. 0.3.0 published a model. The scale of the weights ignores
their highest tenth, so those rows had the largest scaled weight, 1e12.

**Fix:** the scale is at least a billionth of the largest sampled weight. Heavier rows outside the sample are still capped at 1e12.

**Cost:** if a sampled weight exceeds the typical one over 1e9 times, the typical rows learn more slowly, as in 0.3.0.
