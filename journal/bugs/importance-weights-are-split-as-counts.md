# Importance weights are mistaken for counts, and the model overfits them

- **Status:** fixed
- **Severity:** 1
- **Area:** Built-in models
- **Found by:** [a review of the gate and of `dcn`](../review-of-models-0.6.0.md)
- **Test:** `tests/cluster/models/test_huge_weight.py::test_importance_weights_of_repeated_rows_are_not_counts`

On 20,000 rows with Zipf values and log-normal weights of deviation 2, `lr` had 0.95 and 0.96 times the constant's held-out log-loss, against 0.87 and 0.86 before [the splitting of counts](dominant-counts-need-epochs.md).
`dcn` had 1.45 and 1.43, and was published. No release has this bug.

The planner split the rows if the heaviest row's features had 16 times the lowest weight with each label. With uneven weights the lowest one is tiny, so any repeated row with the other label sufficed: in 6 of 20 such logs.
A single outlier whose features occurred 16 times with the other label was split too, instead of limited.

The heaviest features' rows must now average 16 events for each label. And of all feature combinations whose mean row would have 16 events of each label, 40% must have both.

A model of both rules in NumPy ran on 144 aggregated logs and 600 with importance weights. The former rule split 130 and 164 of them. That share was at least 43% in those 130, and at most 13% in those of the 164 that
passed the first condition; the limit was chosen on these logs. A first attempt took each combination's total weight, and gave 59% and 50%, since repeated rows often have both labels.

The cost: counts with a few tiny fractional weights are trained unsplit, as in 0.5.0.
