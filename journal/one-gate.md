# One gate for built-in and custom models

Release 0.5.0 judged a custom model by mean losses and an unweighted row count. Each fix of the built-in gate for weights, sampling and dropped columns was missing there.
The built-in gate sized its samples for the first label, and passed a label that it could not judge.

## What workers report

The built-in gate needs only [sums over the rows](quality-gate.md): the moments of weight * (1, label, loss), and those of the weights by label. They are additive, so each validation unit of a custom job
reports them for each label, in about 190 bytes. The same code then gives the margin, the effective row count and the third result.

| Problem | Options | Chosen |
|---|---|---|
| Different units score the two models, so no one has both losses of a row | Log every row's loss; pair the units' sums, whose runs differ between the passes; take the larger of the two margins against the constant | The last. It holds if the models' deviations from the constant have a correlation of at least 1/2. Assuming none made the margin up to 35% wider. |
| A unit reports only its loss | Refuse it; estimate the variance from the units, of which there may be one; assume a deviation of the log-odds | The last, with a deviation of 2. `LossComparisonTest` shows 1 to 3 times the exact margin for scores that deviate by 1. |
| A unit of 0.5.0 has no moments | | Its rows count as equally weighted. |
| A worker cannot score `--init-model` | Publish with a warning, as before; `inconclusive` | The last. |

A model above 1 GiB is [compared only on request](bugs/large-custom-model-is-not-compared.md).

## The check of the labels

The slope of a label with one value is undefined, and that of a label with five clicks is noise. The check therefore also compares each value's weight with the predicted one. The limit of 32 is above
the 20-fold fall of the click rate that `LabelAgreementTest` requires to pass. A fall of any size passes if the remaining rows show a slope.

`--validation` usually comes from the same pipeline as `--data`, and then has the same fault. So it exempts a night only if the new model beats both the constant and `--init-model`, beyond noise. That left no remedy for the night
after a model that had fitted noise, so [such a model now records it](bugs/overfitted-model-rejects-sound-night.md).

No unit of a custom job scores training rows with `--init-model`. Its check uses the validation rows, through four more sums.

## Recorded quality

That check needs predictions, even weights and a copy of `--init-model`, and sees only the validation rows. So a custom model also records its gain and its AUC, and its warm start is compared with those.

| Question | Choice |
|---|---|
| The figures are of other rows | A night fails only if it has significantly under half of the recorded signal, and none that is significant itself. The record thus only shows that the rows suffice to expect one. |
| A change of the click rate | The gain counts as a share of the constant's loss, which a 20-fold fall lowers to about 0.55 of itself. The AUC does not change. |
| Comparing only the two mean losses on `--validation` | Not built. Shuffled labels and a changed click rate both make `--init-model` worse than the constant. |
| The noise of a weighted AUC | Training units report no moments, so a suspicious night samples its input's weights. |

## The comparison with logistic regression

The planner's own held-out loss is of other rows than the network's, so their difference would have no usable margin. The gate instead repeats one trial of the search with the chosen rates, and pairs
the two losses by row. A sample of 4 million features and 16,384 held-out rows can only accept a model; a rejection needs one of up to 16 million and 262,144.

Without `--validation`, the network has trained on the held-out rows, and in time order they are the last ones. Both favour the network.

A sound network may be 4% worse than `lr`, and many click logs offer less gain than that. So the allowance does not apply to a network with one prediction for all rows.

The comparison also rejects networks that have had too few rows: on 500 and 2,000 rows, two networks of the tests were 4.1% and 6.6% worse than logistic regression, and kept under a fifth of its gain.

## Sound and broken nights

`benchmarks/gate_nights --seeds 2` runs 346 nights of about 60,000 rows with planted effects: without weights, with log-normal ones of deviation 1, and with 5% of the non-clicks. Sound nights include few rows, few validation rows,
a lower click rate, new values and a change of all effects. Broken ones have shuffled, inverted or constant labels, in `--validation` too, or lack their main column.

| Model | Sound nights | Refused | Broken nights | Published |
|---|---|---|---|---|
| `lr` | 27 | 0 | 24 | 0 |
| `fm` | 27 | 0 | 24 | 0 |
| `mf` | 18 | 0 | 16 | 0 |
| `dcn` | 27 | 0 | 24 | 0 |
| `dcn`, 2 labels | 27 | 0 | 24 | 0 |
| `custom` | 18 | 0 | 18 | 0 |
| `custom`, 2 labels | 18 | 0 | 18 | 1 |
| `custom`, reports only its loss | 18 | 0 | 18 | 3 |
| All | 180 | 0 | 166 | 4 |

[Those four](bugs/gate-misses-some-shuffled-nights.md) had shuffled labels. Seed 1 was run once, before the rule for equal ratings and with the wider unpaired margin. It refused 1 sound night and published 11 broken ones,
of which 4 had equal ratings.

With [the recorded quality](#recorded-quality), the three custom models have 0 of 54 and 0 of 54 with seed 2. With [the likelihood ratio](bugs/gate-refuses-weak-changed-label.md) too,
seed 3 refused 0 of 135 sound nights and published 0 of 126 broken ones, for all models but `fm` and `mf`.
