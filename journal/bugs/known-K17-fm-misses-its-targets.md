# fm misses its quality targets on pairwise signal

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the quality suite
- **Test:** `tests/cluster/models/test_quality_targets.py::test_fm_keeps_the_sequential_gain_on_pairwise_signal`, `tests/cluster/models/test_quality_targets.py::test_fm_keeps_the_sequential_gain_on_a_drifting_log` (long; expected to fail)
- **Known issue:** `fm` can keep only 95% of the sequential gain if its signal is mostly pairwise, with rare clicks in a drifting log, 200 fields or 200M rows.

`docs/quality.md` has the misses at 200M rows and on 200 fields. Of six inputs of `interactions` with 800,000
rows, one with 3% clicks keeps 94.8% of the sequential gain, and the others over 100%. The sample's best
factor rate is 0.018, where the reference takes 0.06 with a larger initial accumulator. 150,000 rows of 200
fields kept 102%.

With rare clicks, the sample now has four times the features. That input then keeps 100.1%. The lowest share of a fixed reference's gain, on six seeds each:

| Input | Before | After |
|---|---|---|
| `interactions`, 900,000 rows | 96.9% | 100.6% |
| 2M rows | 95.6% | 98.9% |
| `click_farm` with pairs, 1.5M rows | 79.8% | 95.9% |

Of the 18 inputs, 15 improved, the worst lost 0.07% of log-loss, and the misses fell from six to two.

Also tried: a second round of the factors' search with longer steps of the accumulator (94.3%), and twice the sample (97.9%). The
cases of 200M rows, and the comparison of `lr` with Vowpal Wabbit, were not run again. [The
extrapolation for rare keys](search-ignores-rare-keys.md) has no counterpart for factors yet.

[The falling rate, centering and whitening](../custom-preconditioner.md#lr-and-fm) of `dcn` lose gain on these logs.

**Cost:** the search of such a job takes up to four times the time and memory: 3 s and 360 MiB more on 900,000 rows.
