# The default lr job learns almost nothing if its signal is in rare keys

- **Status:** fixed
- **Severity:** 1
- **Area:** Built-in models
- **Found by:** the tester of the built-in models
- **Test:** `tests/cluster/models/test_search.py::test_default_job_learns_keys_that_are_rare_in_the_sample`, `tests/unit/submit/rare_keys_test.cc`

With 100,000 users of 20 rows each and 38 fields without signal, the search chose the rate 0.003, and the
model kept 3% of the gain. Its sample has a user about once, so it saw the noise that a rate adds to the
frequent keys, and a twentieth of what the rate gains. A floor at the default rate is no fix: the rate 0.1 is
still 7% above the best.

`rare_keys.cc` now extrapolates to the whole job. It groups the keys by their count in the sample, and trains
those with over 32 occurrences. Two rows of a rarer key then have gradients with the covariance `h² s²`, where
`h` is the curvature of a row and `s²` the variance of the keys' true weights. The estimate is the value
nearest to `1 / row length` within two standard errors, so a sample with few pairs does not count as evidence
against rare keys. [Duplicates and pairs of nearby rows](duplicate-rows-raise-learning-rate.md) are left out, and keys that always occur together count as one
with a multiple of the rate. Keys that occur once take `s²` from those that occur twice, and their count in
the job from the Good-Turing estimate. With `u` the root of the accumulator and `r` the rate, the error
variance of a weight follows `dV/du = 2r²/u - 4rV`, and costs `hV/2` in each of its rows. The rate rises to
the minimum of that cost, if this gains over 0.2% of the loss. It never falls.

Log-losses from `simulate_delay` on 1.5M to 5M rows. Only the threshold of 0.2% was set after seeing results:

| Input | Before | Now | Best of the rates 0.1, 0.2, 0.4 and 0.8 |
|---|---|---|---|
| Signal in users only | 0.5403 | 0.4788 | 0.4800 |
| Signal in all fields | 0.5221 | 0.4787 | 0.4806 |
| Zipf users | 0.4845 | 0.4687 | 0.4714 |
| Five copies of the user | 0.4725 | 0.4725 | 0.4748 |
| Six more fields of unique IDs | 0.5284 | 0.4795 | 0.4834 |
| 4% clicks | 0.1540 | 0.1445 | 0.1448 |
| Users without signal | 0.4736 | 0.4736 | 0.4746 |
| 1M users, 9 fields | 0.5161 | 0.5098 | 0.5101 |
| Weak users (below the threshold, so unchanged) | 0.4351 | 0.4351 | 0.4338 |

In the cold cases of the generated suites (all but `fm` on 10M rows of `drift` were planned), the predicted gain
is at most 0.1%, so their plans do not change.

The weights of `fm` get the same correction. Its factors' rate and `--optimizer sgd` do not, and `mf` already
samples whole users.

**Cost:** the planner makes three more passes over its sample, in a thread beside the search. This is on the
path of `benchmarks/main_job`.
