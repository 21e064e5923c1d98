# One outlier among a column's first values keeps later jobs from learning it

- **Status:** fixed
- **Severity:** 1
- **Area:** Built-in models
- **Found by:** [a review of the gate and of `dcn`](../review-of-models-0.6.0.md)
- **Test:** `tests/cluster/models/test_dcn_logs.py::test_column_whose_first_value_was_an_outlier_is_learnt`

A `real` column was empty in the first job, had the single value 999,999,999 in the second, and values near 1 in the third. The third model had 0.88 (`lr`) and 0.89 (`dcn`) times the constant's log-loss,
against 0.77 before [late columns got their own limit](mean-history-clamps-real-column.md).

The second job took the outlier as the column's limit, so it was not clamped, and `dcn` also took it as the scale. Later jobs inherited the state that was fitted to it.

The job that first measures a range now trains the key anew if the former limit is over 100 times that range, as it does with a tiny feature that has grown. That discards what a few sampled values had taught.
