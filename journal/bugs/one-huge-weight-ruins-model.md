# One row with a huge weight ruins the model

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** a comparison with 0.3.0 on uneven row weights
- **Test:** `tests/cluster/models/test_row_weights.py::test_one_huge_weight_does_not_ruin_or_reject_the_model`

With one weight of 1e6 among 60,000 rows, the published model's log-loss was up to 0.80, against 0.3.0's 0.406. Since [the cap on the weights'
scale](heavy-tailed-weights-underfit.md), that row's loss outweighed the search's prior, which then chose rates from 0.0003 to 6. No release had this bug.

**Fix:** for the search and the mean label, a weight above the cap counts as at most 1/256 of the sample's capped weights. Training uses the true weights. The log-loss is 0.405 to 0.408 in 15 such cases.
The gate then rejected some of these models, because its constant fitted that one row. Its margin now grows with the square of the heaviest row's excess share of the weight.

**Cost:** as in 0.3.0, [the gate cannot reject a model](dominant-row-hides-ruined-model.md) on rows of which one has most of the weight.
