# Row weights that decay with age make the search choose too high a rate

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of the fixes for row weights
- **Test:** `tests/cluster/models/test_row_weights.py::test_decaying_weights_do_not_raise_the_learning_rate`

The search held out the last tenth of the rows, which had most of the weight. Its trials thus trained on much lighter rows than the job, and chose rates up to ten times too high.

**Fix:** the final held-out rows have at most a fifth of the sample's weight. Nothing changes if the last tenth has less. Unweighted held-out log-loss on 30,000 rows, six seeds:

| Oldest row's relative weight | 0.3.0 | Before | After |
|---|---|---|---|
| exp(-40) | 0.392 to 0.395 | 0.383 to 0.448 | 0.383 to 0.390 |
| exp(-20) | 0.398 to 0.409 | 0.376 to 0.388 | 0.376 to 0.380 |
| exp(-10) | 0.375 to 0.379 | 0.373 to 0.378 | 0.373 to 0.376 |

**Cost:** 4 of these 18 runs are worse than before by 0.6% to 1.6%. Of 12 runs on drifting input, none is over 0.3% worse.
