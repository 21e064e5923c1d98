# `--optimizer sgd` diverges on uneven row weights

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the input
- **Test:** `tests/cluster/models/test_row_weights.py::test_a_rate_of_sgd_holds_for_uneven_weights`

With the weight 20 in 5% of 50,000 rows, a warm start of a model of 0.3.0 was published with a log-loss of 0.658, against 0.3.0's 0.455. A given rate gave 0.580 instead of 0.464,
and `mf` paused. [The cap on the weights](heavy-tailed-weights-underfit.md) had lowered their scale tenfold, and a step of SGD is inversely proportional to it. No release had this bug.

**Fix:** with `sgd`, given or inherited, the scale and the search use the training rows' true weights, as in 0.3.0.

**Cost:** as in 0.3.0, a few huge weights slow all other rows of such a job. [One with most of the weight ruins the model](one-huge-weight-ruins-sgd-model.md).
