# With `--optimizer sgd`, one huge weight in `--validation` sets the rate

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the fixes to the search
- **Test:** `tests/cluster/models/test_validation_weight_search.py::test_one_huge_validation_weight_does_not_set_the_rate_of_sgd`

One of 10,000 validation rows had the weight 1e6. The search fitted that row, and the model was published with a log-loss of 0.825 instead of 0.448, as in 0.3.0.
[The fix for SGD on uneven weights](sgd-diverges-on-uneven-weights.md) had removed the limit on a row's share from the validation rows too, although they take no step.

**Fix:** only the training rows keep their true weights in the search. The log-loss is 0.449.

**Cost:** on eight inputs with other uneven weights, the log-loss changed by -0.2% to +0.9%.
