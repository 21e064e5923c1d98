# Review of the value ranges, weight limits and gate of 0.5.0

An independent test of [the first version of these rules](bounded-influence.md), beside a build of 0.4.0. All inputs are generated. A loss is the held-out log-loss of `lr`, from one seed unless it is a range.

## Regressions, all fixed

| Input | 0.4.0 | First version | Now |
|---|---|---|---|
| A column of 0 to 10, then a night of 0 to 1 | 0.566 | 0.789, published | 0.567 |
| Then a night with 9999 in 1% of the rows | 0.566 | 0.640, published | 0.566 |
| A released model, then a night of 4 to 6 | 0.566 | 0.604, published | 0.566 |
| A column that grows through a remote gzip of 73 MB | Within 2% of a local file | 4% above it | Within 2% |
| Zipf counts as weights, 20 epochs: loss; predicted over actual clicks | 0.238; 0.96 | 0.302; 2.88, published | As 0.4.0 |
| 80 aggregated rows without `--validation` | Published | Inconclusive | Published |
| A warm start on an aggregated log, or on one that samples the hard rows | Published | Always rejected | Published |
| A warm start from a model of shuffled labels | Published | Rejected | Published |

An exact weighted fit of the Zipf counts has 0.237 and 1.01.

- **Resets.** One night cannot tell a changed unit from a narrow range or a sentinel. Only a tiny column is reset now, because its weight is huge. Keeping just the reset after growth would
  lose a column for ever after one bad night. The cost is that [a changed unit is not relearnt](bugs/changed-unit-is-not-relearnt.md), as in 0.4.0.
- **Unknown ranges.** A released model and the start of a file do not show the trained range, so only tiny columns are clamped then. Dropping their ranges too would leave small columns unlearnt.
  Large Parquet keeps its ranges: its windows span the input.
- **Weights.** Limiting the top of a continuous tail changes the objective. Only weights beyond a 16-fold gap are limited now. That gives up gains on heavy-tailed importance weights that are
  unrelated to the rows: up to 2.3% with AdaGrad and 5.2% with SGD, back to 0.4.0's losses. One cell with over 16 times the count of the next is still limited.
- **Labels.** The regression ignored the weights, which can hold all the signal. It now uses them, capped at each label's typical one. A model with nearly constant scores rejects nothing.
  Passing any night with learnable labels was considered, but would publish a model of the wrong label column. So a night on which every effect has changed is still rejected without `--validation`.

The fixes added about 75 source lines.

## The gate's rates

Twelve seeds for each cell, divided among `lr`, `fm` and `mf`. The table counts the jobs that were not published; each sound one of these was inconclusive.

| Weights | 200 rows | With 200 validation rows | 3,000 and 3,000 | Warm, 300 | Warm, 3,000 and 3,000 | Warm, 3,000 shuffled labels |
|---|---|---|---|---|---|---|
| Equal, 1 to 10, or log-normal with deviation 1 | 0 | 0 | 0 | 0 | 0 | 12 |
| Decaying 150-fold | 0 | 0 | 0 | 0 | 0 | 11 |
| 100 for non-clicks | 0 | 0 | 0 | 0 | 0 | 8 |
| Log-normal with deviation 2 | 0 | 12 | 4 | 1 | 6 | 10 |
| Pareto(1.1) | 0 | 10 | 5 | 1 | 8 | 12 |

So users with heavy-tailed validation weights need `--publish-inconclusive`, and so do [aggregated logs](bugs/dominant-counts-need-epochs.md). The weighted check misses some small shuffled nights.

## What held

- The label check passed weak signal, clicks at 0.3%, nights of 60 and 100 rows, new columns and a changed sampling rate, unless [the previous model was overfitted](bugs/overfitted-model-rejects-sound-night.md).
  A resumed job runs it if `--init-model` still exists.
- Pareto values, sparse columns and a column that was zero before are within 0.2% of 0.4.0 with `lr` and `fm`, or better.
- Released `lr`, `fm` and `mf` models have identical predictions and exports. An unfinished `fm` job with small values and weights ends with the same bits (`test_upgraded_scales.py`).
- `predict`, `Predictor` and the report agree within 1e-7 for all four models. The documented formula with clamping agrees within 4e-7; without, it was off by up to 0.33 on values beyond the range.
- `lr` took 4.9 to 5.1 CPU-seconds on 2 million categorical rows, against 4.9 to 5.2. With 13 real columns it was 6% slower over seven runs. Storing only the values that change cut
  the normalization from 1.55 to 1.32 times the samples of the training pass; 0.4.0 has 1.29.

Not tried: fleets, inputs above 2 million rows, Parquet above the sample's size, and FTRL beyond the suite.

## Replaced tests

| Test | Verdict |
|---|---|
| Residue in `test_feature_values.py` | Weaker, and right: a later value is clamped, not ignored. Equality with the trained maximum is exact. |
| `test_residue_of_an_omitted_column…` | Right. The bytes are those of a useful column in small units. The tolerance is unchanged. |
| `test_scaling_a_real_column…` | Stricter: 1e-16 is no longer expected to fail. |
| `test_a_few_heavy_validation_rows…` | Right for three results, and it checks both remedies. It does record that a sound model is no longer published. |
| `test_huge_validation_weights_do_not_hide…` | As strict: still exit status 3. |
| `--publish-inconclusive` in two tests of one huge validation weight | Right. The loss bounds are unchanged, and a `fail` still fails them. |
| Two assertions in `test_inherited_settings.py` | Right. High rates were only the means of the rejection, which is still asserted. |
| `test_huge_weight.py`, `test_label_check.py` | Stricter than the two files that they replace, which also pass unchanged. |

This review changed three tests itself, which no second reader has checked. `test_warm_start_survives_a_change_of_units` now expects a 100-fold growth to be rejected, and a shrinking unit is expected to fail.
`dcn`'s test of a changed unit goes from tiny to ordinary instead of the reverse. The unit test of resets starts from a tiny limit.
