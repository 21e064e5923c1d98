# fm misses its quality targets on pairwise signal

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the quality suite
- **Test:** `tests/cluster/test_quality_targets.py::test_fm_keeps_the_sequential_gain_on_pairwise_signal` (expected to fail on 900,000 rows)
- **Known issue:** `fm` can keep only 95% of the sequential gain if its signal is mostly pairwise, with rare clicks in over 0.82M rows, 200 fields or 200M rows.

`docs/quality.md` has the misses at 200M rows and on 200 fields. Of six inputs of `interactions` with 800,000
rows, one with 3% clicks keeps 94.8% of the sequential gain, and the others over 100%. The sample's best
factor rate is 0.018, where the reference takes 0.06 with a larger initial accumulator. 150,000 rows of 200
fields kept 102%.

A small job with rare clicks is now searched on all its rows, if they have at most four times the sample's features. That input
then keeps 100.1%, and five other inputs of 800,000 rows improved by up to 0.17% in `simulate_delay`. On four inputs of 2M to 5M rows,
four times the sample changed the loss by -0.13% to +0.10%, so larger jobs keep their sample; 900,000 rows keep 96.9%.

Also tried: a second round of the factors' search with longer steps of the accumulator (94.3%), and twice the sample (97.9%). The
cases of 200M rows, and the comparison of `lr` with Vowpal Wabbit, were not run again. [The
extrapolation for rare keys](search-ignores-rare-keys.md) has no counterpart for factors yet.

**Cost:** the search of such a small job takes up to four times the time and memory.
