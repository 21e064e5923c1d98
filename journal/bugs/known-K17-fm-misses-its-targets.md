# fm misses its quality targets on pairwise signal

- **Status:** open
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the quality suite
- **Test:** `tests/cluster/test_quality_targets.py::test_fm_keeps_the_sequential_gain_on_pairwise_signal` (expected to fail)
- **Known issue:** `fm` can keep only 95% of the sequential gain if its signal is mostly pairwise, with rare clicks, 200 fields or 200M rows.

`docs/quality.md` has the misses at 200M rows and on 200 fields. Of six inputs of `interactions` with 800,000
rows, one with 3% clicks keeps 94.8% of the sequential gain, and the others over 100%. The sample's best
factor rate is 0.018, where the reference takes 0.06 with a larger initial accumulator. 150,000 rows of 200
fields kept 102%.

Tried on those six: a second round of the factors' search with longer steps of the accumulator (94.3%), and
twice the sample (97.9%, for twice the planner's time and memory). Neither meets the target, so neither was
kept. The cases of 200M rows, and the comparison of `lr` with Vowpal Wabbit, were not run again. [The
extrapolation for rare keys](search-ignores-rare-keys.md) has no counterpart for factors yet.

**Cost:** none.
