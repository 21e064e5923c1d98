# Fitting the rates and the schedule to the input

This is about the planner of release 0.1.0, which [hyperparameter-search.md](hyperparameter-search.md) replaced.

## Problem

Three misses were known: `fm` on 100 dense real features, `lr` on very uneven rows, and `lr` on 2,000
rows. All earlier tuning had used one generator, with about 39 binary features per row and one signal
strength. So `benchmarks/quality/datasets.py` was written, with other kinds of data, and the reference
got a grid of 14 (`fm`: 21) settings. The known misses were among the smaller ones.

Figures are from `simulate_delay` with 64 workers unless stated, in the format of `summed-rule.md`.
Each is one run. "After" is before the changes that the first held-out run caused.

| Input | `lr` before | `lr` after | `fm` before | `fm` after |
|---|---|---|---|---|
| 100 dense features of mean 1 | +0.39% (98.4) | -0.07% (100.3) | +5.71% (77.4) | +0.01% (100.0) |
| 80 correlated features | +4.64% (80.9) | +0.18% (99.3) | +6.47% (46.9) | +0.26% (97.9) |
| Scales from 0.1 to 1,000 | -1.47% (108) | -1.89% (110) | +1,096% | -5.04% (140) |
| 200 fields | -0.01% (100.1) | +0.07% (99.6) | +0.72% (91.6) | -0.10% (101.2) |
| 5 fields | +1.60% (92.2) | +0.05% (99.8) | +1.92% (89.6) | +0.11% (99.4) |
| Rows of norm 1 | +4.83% (74.4) | -0.38% (102.0) | +8.80% (42.7) | -0.22% (101.4) |
| The same with a strong signal | +45.9% (55.1) | -3.93% (103.8) | not run | not run |

## Scale

AdaGrad's best rate is proportional to the size of the true weights, so inversely proportional to the
values. The planner divides the rates by the sample's median magnitude `c` if that is below 1, and
multiplies the initial accumulators by `c^2`. A key with larger values pushes `m = c / its root mean
square in the unit`, and the server uses `rate * m` and `accumulator / m^2`, which equals training on
scaled values. That alone took `lr` on rows of norm 1 from +4.83% to -0.25%, `fm` to -0.16%, and `fm` on
mixed scales from +1,096% to -4.99%.

Zeros are left out of both magnitudes, and an explicit rate sets `c` to 1; see
[findings 9 and 10](independent-check.md#review-of-the-changes-after-bd79aba).

Not built: multipliers above 1, because a rare key seen once with a tiny value would get a huge weight;
and scaling inside the model, because the export would no longer apply to the plain values.

## A pilot run

No rule without labels can know the signal's strength. A pilot had been rejected unbuilt, on the guess
that 16,000 rows would choose too small a rate for a large job. The guess was wrong: AdaGrad's best
rate hardly depends on the row count. Each cell is a multiple of the planner's rate.

| `lr` on | Best in the pilot | Best in the full job |
|---|---|---|
| Plain clicks | 1 | 1 |
| 5 fields | 4 | 4 |
| Rows of norm 1 | 1 | 2 |
| Strong signal | 4 | 8 or more |
| 200 fields | 0.5 | 0.5 to 1 |
| Weak signal | 1 | 1 |
| 80 correlated features | 4, but flat | 1 |

- It uses the product's gradient and step, so it sees centring and scaling. It takes about 20 ms on a
  busy machine and 40 ms of CPU time, on 7 threads.
- Only the second half of its units is scored. With all of them, correlated features chose 1/4, because
  the first steps overshoot.
- A probe is scored before it is trained on, since neighbouring rows may repeat each other.
- It has no delay, and so overestimates the rate where delay is the limit: by itself it took `lr` on
  correlated features from +0.25% to +0.84%. An increase was therefore divided by the sensitivities
  below; the first held-out run changed that.
- A pilot of the factors was not built: on sparse data they hardly move in 16,000 rows. Their rate
  follows the square root of an increase. Following a decrease too took 10 duplicates from +0.20% to +0.48%.

## Coupled features

The journal had blamed the factor rate for the dense miss. It is delay. Each change alone, on +5.71%:

| Change | Result |
|---|---|
| Factor rate times 0.4 | +2.49% |
| Factor damping times 4 | +0.83% |
| All damping times 4 | +1.05% (`lr` on the same features: +0.39% to +7.29%) |
| A tenth of the units in flight | +0.30% (`lr` on correlated features: +4.64% to +0.12%) |
| A ridge in the centring fit, which gains 0.1% on sparse data | +132% |

These problems are ill-conditioned: the damping that the common direction needs stalls the others, so
only more rounds help. The planner estimates the top eigenvalue of the normalized Gram matrix by power
iteration (50 and 72 here, 8.7 for `real_values`). An eighth of it multiplies the clock count and
divides the in-flight limit: +0.32%.

`fm` on correlated features stayed at +4.75%. Its factors overshoot once, early, and the squares of those
systematic gradients damp them for the rest of the job. First units of 32 rows instead of 256 gave
+0.34%, so the same factor divides the first unit size.

## Units of the factorization machine

Centring fits 17 parameters to each unit, and so discards 17 of 256 rows' worth of signal. At least 64
rows per factor took 5M rows from +0.13% to -0.11% (plain, 3% clicks), from +0.40% to +0.12% (10
duplicates) and from +0.41% to +0.36% (26). A smaller divisor of the factor rate for redundant features
then gave +0.25% for 26. On uneven rows the larger units cost up to +1.63%, so they are not used there.
With 3 features in all, the fit spans every feature and `fm` learns slowly: 1.3% above the planted
model's loss on 20,000 rows.

## Uneven rows

The best rate varies fivefold with the seed, and the pilot could not tell, because a few long rows
dominate its loss. Share of the gain at 4M rows:

| `lr` | Seed 2 | 3 | 5 | 12 |
|---|---|---|---|---|
| Pilot alone | 94.1 | 99.9 | 102.3 | 98.7 |
| Row weight `min(1, 48 / length)` | 85.2 | 99.0 | 101.5 | 98.3 |
| Row weight `min(1, 200 / length)` | 99.2 | 99.7 | 102.3 | 99.9 |
| The same with 1.4 times the pilot's rate (about what was chosen) | 100.4 | 99.3 | 101.6 | 100.7 |

The factor 1.4 is empirical. The higher rate then lost 8.7% with 800 workers, so long rows now count as
coupling: -0.04%. Row weights made `fm` worse (86.7 against 98.5 on seed 2). It also had occasional
collapses to 69-86 that changed with the initial factors; more clocks and a factor rate of about 0.7 times
gave 98.6 to 107 in 8 runs.

## Late keys with 800 workers

Late keys had only been run on clusters of 64 and 128 workers. With 800 they lost 2.6% on 10M rows and
3.1% on 100M, and the earlier rate of 0.097 still lost 1.8% on 10M. A new frequent key has a small `H`
and a small `s`, so some 2,000 stale updates move it several times too far. More damping did nothing
(+2.66%). The planner now finds keys whose absence from the earlier probes cannot be chance, and plans
up to 4 times the clocks: -0.05% on both sizes, against 64 workers for the larger.

Pushing the expected accumulator, as after a warm start, would also catch keys that the sample misses.
It was not built, because every job would pay a second wire value.

## 2,000 rows

The guess was that centring units of 16 rows discards a sixteenth of the signal. Turning it off did
not help: single seeds moved by up to 66 points, in both directions. Over 12 seeds:

| Share of the gain: median, and seeds at 98 or more | 3% clicks | 25% |
|---|---|---|
| With the pilot's prior as for a full sample | 103.1, 8 | 98.4, 6 |
| Units of 64 rows | 98.8, 6 | 98.5, 6 |
| Centring times 0.7 | 102.4, 8 | 99.0, 9 |
| Three times the damping | 99.4, 8 | 99.8, 7 |
| No pilot, 2 epochs | 102.9, 8 | 101.1, 7 |
| No pilot, 4 epochs | 90.2, 4 | 93.8, 1 |
| A prior that grows as the sample shrinks (chosen) | 104.8, 9 | 102.0, 8 |

The typical run is as good as the reference, which is the best of six chosen on the held-out rows. But
the share ranges from 82 to 154 with the seed, since the whole gain is 0.1-3% of the loss. No setting
keeps 98% on every seed, and that miss stands. `small-inputs.md` continues this.

## Held-out runs

The defaults were frozen and run on real clusters, with seed 101 and three kinds of data that had never
been run. Of the first 25 cells, three missed, and the run was stopped.

| Cell | Result | Cause |
|---|---|---|
| `lr`, documents | +12.1% (74.3) | Below |
| `fm`, documents | +3.70% (69.9) | The same, and the pilot finds too little signal: twice its rate gives +0.19% |
| `fm`, correlated features | +2.01% (90.8) | Not fixed |

The pilot's increase was divided by a sensitivity of 2.7, but even the best rate kept only 94%. A rare
word occurs once in a unit, so its root mean square is that one value, and scaling gave the most
informative occurrences the smallest steps. Four times the value scale alone kept 93.7% at its best rate,
8 times the accumulator alone 93.3%, and both 99.7%. Columns in different units need the strict
scale, so the pilot now tries the median and the 95th percentile. The sensitivity strengthens its prior
instead of dividing its result, and a clear increase is extrapolated by a fitted slope of 1.4, since the
pilot was low on all but one of the sparse inputs that needed one. `lr` went to +0.64% (98.2) and `fm` to
+1.55% (83.2), on half the rows.

For correlated features, factor rates from 0.12 to 2 times the default left that seed at +1.5% to +6%,
and a third of the rate with staleness 0 at +1.2%. The likely fix is to centre along the top principal
component, so that less damping is needed. It was built later; see below.

Documents became a tuned kind, and the second run had seed 201 and two further new kinds. Embeddings had
served once as a regression check in between. 55 of 62 cells met the target (`docs/quality.md`). The misses
are `fm` on documents, both models on correlated features, and 4 of the 12 cells of 2,000 rows. No default
was tuned after it; the later handling of written zeros and explicit rates does not concern its inputs.

## Correlated features: centring along the principal component

Seeds 1, 101 and 201 were used for tuning. Each unit finds its rows' scores `z` on its first principal
component, by three power iterations. `S` is the factor sums.

| Centring | Seed 1 | 101 | 201 |
|---|---|---|---|
| `lr`, before | +0.22% | +0.28% | +0.86% |
| `lr`, by `z` | +0.01% | -0.08% | +0.09% |
| `fm`, before (by `S`) | +0.30% | +6.11% | +0.82% |
| `fm`, by `z` and `S` | +0.19% | +7.30% | +0.23% |
| `fm`, by `z`, `S` and `z^2` | +7.66% | -0.37% | +6.25% |
| `fm`, by `z`, `S` and `z S` | +0.18% | +0.49% | +0.15% |
| `fm`, by `z` and `z S` (chosen) | +0.07% | +0.34% | -0.06% |

The two rows with about +7% had a strength of 0.97 for `z`, and the other new rows 0.9.

- On 50 correlated features of mean 1 it took `lr` from +0.29% to +0.81% and `fm` from -0.01% to +1.25%.
  So it is used only if the coupling is 8 times what the means alone cause.
- With 40 correlated features and 16 fields, `fm` lost 0.14% to 6.7% depending on the initial factors
  (before: 1.7% to 2.6%). The worst of four was +1.24% with 0.6 times the factor rate, +0.34% with three
  times the initial factors, and +0.08% with both.
- The guess that less damping would be needed was wrong. With half the factor rate, seeds 301 to 303 still
  had three misses of about +0.6%, and damping 3 instead of 10 made them +0.75% to +1.57%. The likely
  reason is that centring shrinks `H`, and the damping with it. Twice the damping gave -0.04%, +0.18% and
  +0.52%; a third of the factor rate as well gave -0.13% and +0.30% for `fm`. Both were chosen.
- A strength of 0.97 for `z` also fixed `lr` (-0.16%), but took `fm` to +0.84% and +1.10%.

On such input the gradient takes twice as long: 0.9 µs per row for `lr` and 1.6 µs for `fm`, beside 5 µs
of reading. The schedule is unchanged, so these jobs still have only 1 or 2 partitions.

## Documents: rare real values

The pilot of `fm` already is that of `lr`, so it had nothing to follow. Pairwise terms halve the linear
signal, and the pilot's small increase then fell within the margin that is ignored.

| `fm`, as multiples of the earlier plan | Seed 1 | 101 | 201 |
|---|---|---|---|
| Before | 81.9 | 89.4 | 82.5 |
| Factor rate 2 | 84.8 | 92.1 | 85.3 |
| The row weights of `lr` instead of per-key rates | 81.6 | 89.1 | 82.3 |
| Linear rate 2 | 97.5 | 96.1 | 98.5 |
| Linear rate 2, centring by `z` | 97.3 | 96.3 | 98.3 |
| Linear rate 2, factor accumulator 0.2 | 97.8 | 96.8 | 98.7 |
| Linear rate 2.5, its accumulator 3 | 98.1 | 96.8 | 98.9 |
| 2.2 times the sample's best rate, its accumulator 3, factor accumulator not rescaled (chosen) | 99.7 | 98.7 | 100.8 |

The constants are fitted to this one generator. They apply only if the magnitudes vary and a fifth of the
values belong to rare real-valued keys. At first the pilot still chose between the two value scales. Their
losses differ by about 5 nats, and on seed 301 the strict one won: +4.10%, against +0.00% with the large
one, which such input now always gets.

Other signal strengths on 500,000 rows, measured before that last change, improve but partly miss. A logit
deviation of 1.3 with 10% clicks went from 85.2 to 93.0 (`fm`: 84.3 to 96.5), and one of 5 from 95.6 to 95.7
(`fm`: 89.7 to 105). On 30,000 rows `lr` fell from 100.4 to 99.5, and `fm` rose from 84.0 to 96.5.

## Confirmation on new seeds

Seeds 401 to 403 were run once, after both changes were frozen.

| Input | Seed 401 | 402 | 403 |
|---|---|---|---|
| `lr`, correlated, before | +2.51% (89.5) | +0.13% (99.5) | +0.77% (96.8) |
| After | +0.10% (99.6) | +0.04% (99.9) | -0.01% (100.0) |
| `fm`, correlated, before | +1.27% (92.4) | +0.09% (99.1) | +0.47% (95.9) |
| After | -0.17% (101.0) | -0.09% (100.8) | -0.06% (100.5) |
| `lr`, documents, before | +2.34% (95.0) | +0.87% (98.1) | +1.77% (96.1) |
| After | +1.08% (97.7) | +0.45% (99.0) | +0.74% (98.3) |
| `fm`, documents, before | +2.51% (79.6) | +1.08% (91.1) | +2.72% (78.3) |
| After | +0.26% (97.9) | +0.03% (99.8) | +0.19% (98.5) |

Every cell improved, and 9 of 12 meet the target, against 2 before. `lr` on documents, which had met it on
seed 201, misses on two seeds, and `fm` on one by 0.1 points. Clusters of 16 workers without revocations
gave +0.17%, -0.18%, +0.95% and +0.26% on seed 401. The other real-valued kinds of `datasets.py` kept
their loss to five digits.

## Documents again: four causes

`lr` on documents still missed: +0.56% on a cluster, and +1.08% on seed 401, which now became a tuning
seed. The guess was that only the pilot's rate was off.

| Seed 401, 1M rows, each at about its best rate | Excess |
|---|---|
| Before: value scale 0.29, accumulator 0.67, the pilot's rate of 1.65 | +1.08% |
| Value scale 0.3 with accumulator 0.1, 1 and 10 | +1.35%, +0.32%, +0.64% |
| Value scale 1, accumulator 1 | +0.15% |
| Value scale 1, accumulator 4; then damping 4 and 30 instead of 12.8 | +0.41%; +2.14%, +1.85% |
| The same without centring by the row length | -0.26% |
| Value scale 0.5, accumulator 1.5, length centring 0.8, 0.5 (chosen) and 0 | -0.30%, -0.50%, -0.54% |

1. **Centring by the row length**, at 0.93, cost 0.67 points by itself. Rows of norm 1 have little
   curvature in that direction, so it probably never converged.
2. **The value scale and the accumulator** were both still half their best size.
3. **The pilot's sample was too small.** With 16,384 rows its prior decided: it chose 2.0, 1.5 and 3.1
   for logit deviations of 2.5, 1.3 and 5, whose best rates are about 3.1, 1.3 and 5.8. With 8 times the
   probe length it chose 2.9, 1.4 and 4.6, and the fitted multiplier 2.2 could go. Over 10 data sets the
   least share of the gain was 100.1, 99.3, 95.7 and 90.6 at 0.85, 1, 1.15 and 1.3 times that rate, so
   0.9 was chosen. Only such input pays: planning takes 0.48 s and 160 MB instead of 0.16 s and 40 MB.
   1.5 times the factor rate took `fm` from 99.2 to 101.0.
4. **The result depended on the delay.** The first cluster gave +0.21%, not -0.5%, and one simulated worker
   up to +0.70%. `damping * s * H` is also the Newton term that frequent words need at this rate, and it
   vanishes with `s`. A table now has `min_staleness_fraction`.

| Seed 401 | 64 workers | 1 worker |
|---|---|---|
| No minimum | -0.39% | +0.47% |
| Minimum 0.03 (chosen) | -0.68% | -1.06% |
| Minimum 0.08 with damping 4, which gives up two thirds of the protection against delay | -1.07% | -1.12% |

A warm start drops the minimum, because a frequent key's step would shrink with all earlier nights. Warm
starts on documents were not measured.

| Seeds that no constant was fitted to; they did show cause 4 | Before | After | After, 1 worker |
|---|---|---|---|
| `lr`, seeds 601 to 606 | -0.04% to +1.06% | -1.02% to -0.57% | -1.38% to -0.90% |
| `lr`, logit deviation 1.3, 10% clicks | +0.52% (93.7) | -0.04% (100.5) | -0.08% (101.0) |
| `lr`, logit deviation 5 | +3.80% (95.0) | -0.36% (100.5) | -1.11% (101.5) |
| `fm`, seeds 601 and 602 | -0.06%, -0.12% | -0.20%, -0.23% | -0.21%, -0.25% |

The held-out cluster cell went from +0.56% to -0.78%.
