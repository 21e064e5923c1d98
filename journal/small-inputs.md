# Small inputs

This is about the planner of release 0.1.0, which [hyperparameter-search.md](hyperparameter-search.md) replaced.

## Problem

Four of twelve held-out cells of 2,000 rows kept only 88.6-97.8% of the sequential gain, against a target
of 98%. Three seeds cannot tell a defect from noise, so this work used up to 240 seeds from 1000 for tuning
and seeds from 2001 for judging. Figures are from `simulate_delay` with 8 workers and 30,000 to 40,000
held-out rows. A cell is the pooled share of the gain (the sum of the gains over the sum of the
reference's), and in parentheses the seeds that meet both limits.

## What any learner can reach on 2,000 rows

The guess was that a better choice of the rate, by cross-validation, would beat the reference by a margin.
To bound that, a numpy prototype fitted L2-penalized logistic regression to convergence. The planted
weights have a precision of 23, so for `lr` that penalty gives the posterior mode under the true prior
variance.

| 80 seeds | `lr`, 3% clicks | `lr`, 25% | `fm`, 3% | `fm`, 25% |
|---|---|---|---|---|
| The product before | 103.1 (49) | 104.4 (72) | 110.0 (49) | 104.0 (56) |
| Batch fit, best fixed penalty for each column (23, 28, 46, 56) | 107.1 (57) | 110.7 (77) | 108.8 (44) | 113.1 (74) |
| Batch fit, penalty by marginal likelihood, with a prior of 32 and one octave | 85.8 (25) | 100.1 (46) | 106.2 (42) | 111.9 (68) |
| Batch fit (23, 23, 52, 52), calibrated to the held-out click rate | 133.6 (71) | 111.8 (80) | 219.4 (67) | 116.8 (75) |

- The guess was wrong: 60 clicks cannot choose a penalty, and a fixed one does better.
- Even the true prior misses on 3 seeds in 10 at 3% clicks. The last row shows why: the error of the
  training rows' click rate is as large as the margin. The reference is the best of several runs on the
  held-out rows, so it profits from whichever run's noise cancels that error.

So 98% on every seed is out of reach, and `benchmarks/quality/seeds` reports the pooled share.

## Defects that other sizes and kinds showed

The suite had one small kind at two sizes. Runs on 12,000 rows, on the synthetic variants and on 14 kinds
of file found systematic losses. Each row is one change by itself.

| Defect | Change | Before | After |
|---|---|---|---|
| 16 factor sums fitted to 30 rows absorb half their signal (`fm`, 12,000 rows, 3% and 25%) | Strength 0.3 | 92.3, 95.3 | 100.0, 101.9 |
| The same | Then 2.5 times the weights' accumulator (later 3.5) | 100.0, 101.9 | 103.4, 102.9 |
| The pilot's prior overrules clear evidence (`lr`, 2,000 rows, 200 fields) | At most 4 nats per squared octave, not 16 | 55.6 | 109.6 |
| The pilot extrapolates though the sample is the input (`lr`, 12,000 rows, 5 fields, strong signal) | Slope by the input's size, and the job's unit size | +3.85% | +0.42% |
| The factors' accumulator ignores short rows (`fm`, 5 fields, 12,000 and 2M rows) | In proportion to the length, below 32 | +1.16%, +0.10% | +0.36%, -0.06% |
| Centring keeps frequent keys from converging (`lr`, 2,000 rows, uneven lengths and drift) | Strength 0.75 | 93.3, 98.1 | 119.8, 102.1 |
| The rate for duplicates is too low (`lr`, 26 duplicates, 2,000, 12,000 and 100,000 rows) | Up to 1.75 times | 85.4, 90.4, 96.0 | 97.8, 99.6, 98.8 |

Strength 0.75 took correlated features from -0.47% to +2.35%, so coupled features keep 0.9. The smaller
factor accumulator costs `fm` on item histories 0.07 points at 2M rows. Units of 8 rows were worse (95.1
against 102.1), and one unit in flight helped only dense features.

## Newton steps

After those changes `lr` at 3% clicks had 97.4 on 170 of the judging seeds, against 106.1 for the batch fit.
In the prototype, one pass with the step `g / (23 + 1.2 H)` had matched the batch fit. The product's rule
has that form if `s` is constant and the initial accumulator is large.

| `lr`, 2,000 rows, 240 seeds | 3% clicks | 25% |
|---|---|---|
| Before all changes | 100.4 (134) | 104.3 (216) |
| The changes above | 100.7 (129) | 104.5 (223) |
| Units of 32 rows, centring 0.9 | 98.0 (124) | 104.2 (210) |
| `s` = 1, damping 0.3, centring 0.85 | 101.6 (133) | 104.2 (217) |
| The same with units of 40 rows | 103.3 (134) | 105.4 (227) |
| The same with damping 1 and 20 times the accumulator | 105.4 (144) | 105.6 (225) |
| `s` = 1, damping 1, 12 times the accumulator, 32 rows, centring 0.75 (chosen) | 104.1 (143) | 105.1 (226) |

It is limited to 20,000 rows: at 100,000 it lost 4.7% on 5 fields with a strong signal. It also made
correlated features and uneven rows worse, which therefore do not get it. For `fm` on 2,000 rows it is neutral.

## Judging seeds

No constant was fitted to these seeds, but the 2,000-row ones were run twice, and the first run led to the
Newton steps. The held-out cells ran twice too: 3 of 12 missed both times, but not the same three.

| Before, after | `lr`, 3% clicks | `lr`, 25% | `fm`, 3% | `fm`, 25% |
|---|---|---|---|---|
| 2,000 rows, 200 seeds | 95.7 (92), 101.4 (120) | 103.1 (169), 104.4 (182) | 99.7 (97), 99.1 (98) | 104.3 (147), 105.8 (160) |
| 12,000 rows, 30 seeds | 98.3 (13), 100.5 (22) | 101.0 (29), 101.7 (30) | 88.4 (7), 102.9 (21) | 95.9 (8), 103.6 (29) |
| 100,000 rows, 12 seeds | 100.6 (12), 100.6 (12) | 100.7 (12), 100.7 (12) | 98.0 (7), 100.8 (12) | 100.4 (11), 101.3 (12) |

At 3% clicks even a pool of 30 seeds is noisy: clusters gave 97.7 for `lr` and 68.0 for `fm` on the first 30.

## Still missed

On the file kinds, tuning runs above +0.5% fell from 23 to 11 of 70 for `lr` and from 26 to 22 for `fm` at
2,000 rows, and from 3 to 1 and from 14 to 9 of 42 at 12,000. The worst are `fm` on correlated features
(+4.2% at 2,000 rows) and both models on 5 fields with a strong signal (+2.3% and +2.8%). `fm` on 100,000
dense rows went from +0.73% to +1.19% on its one seed. These kinds need opposite changes of the factor rate
and the centring, so the next step would be a pilot that trains the factors with the job's delay.
