# One row that repeats a feature ruins an fm model, which is published

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the deployment
- **Test:** `tests/cluster/models/test_feature_values.py::test_rows_that_repeat_a_feature_do_not_ruin_the_factors`

One of 100,000 rows had a feature 300 times, and the log-loss was 0.537 instead of 0.452. Each occurrence took
a full AdaGrad step from the same state.

In a row of over twice the mean length, `damp_repeated_keys` now sizes a repeated key's steps by its summed
gradient, so that they stay within the bound on one step. Such a row's log-loss, which grows with the square
of its length, counts as at most 16 in the search and in the reported loss. Merging the occurrences was no
option, because a released model predicts with their pairs. Shorter rows are left alone, as their length
bounds the excess. The test also covers 3,000 repeats, and ten such rows, which made the job diverge. `mf`
shares the step's code. `sequential_reference` is unchanged.

**Cost:** `fm` and `mf` sort the keys of each row of over twice the mean length, and compare each row's
length. `lr` is unchanged.
