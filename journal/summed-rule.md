# The summed rule of release 0.1.0

[update-rule.md](update-rule.md) replaced it.

## Problem

With 800 workers, 1,600 to 6,400 units are between pull and commit. Plain AdaGrad then diverges at
its usual rate and loses 1.4-2.6% of log-loss at its best one. An earlier simulation found a rule that
matches sequential training on stationary data with one feature per field: staleness damping, centred
residuals and a ramp. It had not seen uneven rows, real values, tiny inputs, a warm start or ratings.

Unless marked "cluster", figures come from `simulate_delay`, which runs the product's planner,
gradient and optimizer with simulated delays, on synthetic data of seeds 1 to 3. A cell is the excess
loss over the best sequential run, and in parentheses the share of that run's gain that is kept.
`docs/quality.md` has the results of real clusters.

## The rule as inherited (rate 0.1, accumulator 4, damping 12)

| 10M rows, 800 workers | Result |
|---|---|
| Plain, both click rates; runs of one cluster; real values; sorted by label (shuffled blocks) | -0.05% to +0.01% |
| New keys in 13 fields at 80% | +0.36% (98) |
| 26 near-duplicate fields | +1.76% (92) |
| Row lengths from 1 to 2,000 | +5.45% (1) |
| 100,000 rows, 8 workers, 3% clicks | +0.31% (96) |

## Duplicates: the rate was wrong, not the damping

The first guess was more damping. At 3M rows, damping 4, 12, 40 and 200 gave +7.7%, +2.0%, +1.2% and
+4.6%. Rate 0.03 with damping 12 gave +0.30%, and sequential AdaGrad wants 0.02 there too: 26 copies of
a rare key take 26 steps on one example.

A pilot run on a sample could choose the rate, but on 16,000 rows of weak signal it would choose a
tiny one for a job of billions. It was not built then (`fitting-the-input.md` shows that this
guess was wrong). The planner measures redundancy without labels: if
two rows share a feature, how many more do they share than unrelated rows? That gives 1.03 on plain
data and 1.7, 4.5 and 15 for 6, 13 and 26 duplicates. The rate is divided by its square root: +0.22%.
Dividing the initial accumulator too took 100,000 rows from +1.15% to +0.55% and left 3M at +0.23%.

The factorization machine still lost 1.28% on a cluster with 26 duplicates. No rate, damping,
initial value or centring strength got under +0.8%, and larger rates blew up (+35%). More rounds did:
+0.96% at 205 rounds, +0.14% at 349, +0.05% at 1,047. So its clock count grows with the square root of
the redundancy: +0.29%. Two cluster runs with late new keys then gave +0.10% and +0.36% (97.7), so its
base count went from 100 clocks to 200.

## Uneven rows

| 3M rows, seed 1 | Rate 0.1 | Rate 0.015 |
|---|---|---|
| Centring by a constant | +4.51% | +0.19% |
| Centring by a constant and the row length | +0.44% | -0.01% |

"All weights move together" changes a score in proportion to the row's length, which equals a constant
only if all rows have one length. With a global rate of 0.02 that looked finished, and then a cluster
lost 0.61% on seed 5: there the signal wants 0.05. So the worker can push a
rate multiplier for each key, `1 / sqrt(mean length of its rows / normal length)`. It costs one more
wire value, and only jobs whose sample has long rows send it.

| | Seed 2 | Seed 3 |
|---|---|---|
| Global rate 0.02 | +0.57% (92.5) | +0.02% (99.6) |
| Global rate 0.04 | +0.19% (97.5) | +0.18% (96.9) |
| Per-key multiplier, rate 0.1 | -0.22% (103) | +0.25% (95.7) |
| Per-key multiplier without the square root | +0.13% (98.2) | +0.22% (96.2) |
| Per-key multiplier, rate 0.05 | +0.09% (98.8) | +0.08% (98.7) |

That looked finished too, and the cluster again lost 0.61% on seed 5, which from then on was a tuning
seed for this case. Its frequent long-row keys carry signal, and the multiplier starved them.

| Rate 0.044 unless stated | Seed 2 | Seed 3 | Seed 5 |
|---|---|---|---|
| Per-key multiplier (commit bf19598) | 98.1 | not run | 95.7 |
| The multiplier on the initial accumulator instead | 88.6 | 98.0 | 98.7 |
| No multiplier | 99.3 | 97.2 | 99.1 |
| No multiplier, row-length centring 0.98 | 101.1 | 97.4 | 100.3 |
| The same at rate 0.036 (chosen for `lr`) | 99.6 | 98.4 | 99.2 |

The factorization machine keeps the multiplier: 98.4 with it and 75 without, on seed 3.

Weighting long rows down would need no wire value, but changes the objective. It was built later, for
`lr`; see `fitting-the-input.md`.

## Rows that are all long

Files written for the purpose showed that the rate must also follow the usual row length. With 300
binary features per row, `lr` reached 0.640 against a sequential 0.591, and with 20,000 it memorized
400 rows and scored 8.06 on held-out ones. Dividing the rate by `sqrt(length / 64)` gave 0.589 and 1.04
(sequential: 0.755; that file has too few rows to learn from). Dividing the factor rate by
`length / 40` as well took `fm` from 0.613 to 0.589 (sequential 0.587).

On 100 dense real features of mean 1, `fm` went from 0.536 to 0.481, against 0.447. A factor rate of 0.005
gives 0.450, but the same cut costs 3% on the real-valued data below. The cause was found later; see
`fitting-the-input.md`.

## Factorization machine on real values

Dense features of magnitude up to 16 gave +21% at 1M rows. Their factors grow first, and then every
other key's curvature jumps while its `H` is still small. Each change alone: three times the factor
damping +0.37%; a stronger projection in small units +1.03%; half the rounds' delay +2.40%; a quarter
of the rate +3.08%. Chosen: twice the damping, the stronger projection and more rounds, +0.17%.

## Matrix factorization

It is the factorization machine with squared loss, so it shares all code. Labels are standardized in
the gradient and the hyperparameters, which keeps the stored model plain.

- The best L2 penalty followed the noise: 0.003, 0.01 and 0.025 for noise 0.2, 0.5 and 1. One fixed
  value cannot serve, so the penalty is a multiple of the unit's mean squared residual. A multiple of
  0.05 gave -0.35%, -0.19% and -0.09%. Sparse data wants more (0.12 at 50 ratings per key), which a
  sample cannot tell; that stays an option.
- Centring 0.9, 0.5 and 0 gave +0.78%, +0.54% and +0.45% at rank 8, but 0 gave +4.04% at rank 16.
- 200 clocks instead of 100: +1.00% to +0.54% at rank 16, +0.65% to -0.32% on sparse data.

## Small inputs

At 100,000 rows and 3% clicks, a limit of 1/8, 1/16 and 1/32 of the committed units in flight gave
+0.30%, +0.16% and +0.06%, in 38, 64 and 101 rounds. Rate 0.1 with accumulator 6 beat 0.085 with 4
(+0.06% against +0.18%). The intercept starts at the base rate, because centring slows it tenfold.

At 2,000 rows the whole gain is 1-3% of the loss, so 98% of it is a margin of 0.02-0.06%, and the best
sequential setting changes with the seed. A rate that shrinks with the input's size moved single seeds
both ways (95.8 to 116) and cost 20,000 rows up to 0.28%. It was dropped; the miss stands.

## New keys after many warm starts

`s` divides by all examples since the first run, because `H` has accumulated over all of them. A key
that is new tonight has a small `H` and a small `s`, so it is hardly damped. With ten times as much
history as new data nothing showed (-0.02%). With 20 to 24 times, 800 workers and new keys at 50% or 70%
of the run, three runs lost 0.27%, 0.96% and 3.27%. That is the nightly job after three weeks.

| Option | Verdict |
|---|---|
| Divide by this run's examples only | Not chosen. It passes here (-0.05%), but it damps old frequent keys 30 times too much after a month, and by arithmetic they then make a tenth of a Newton step in a night. The generator has no drifting weights to show that. |
| Store each row's `H` at the start of the run | Not built: 12 bytes per row instead of 8. |
| Estimate the key's present curvature from its `g^2` | Not built. At 3% clicks it would damp clicks more than other examples, and bias the weight. |
| Push the `H` that the key's curvature in this unit implies; multiply `s` by its ratio to the stored `H`, at most by all examples over this run's | Chosen. One more wire value, only in warm-started jobs. |

The runs of +0.27% and +3.27% became -0.03% and +0.20%, and a run without new keys stayed at -0.02%.
A cap four times as high gave +0.18% instead of -0.03%.

## The other optimizers

At 3M rows and 800 workers, plain AdaGrad lost 20% and SGD diverged. Both now get 8 partitions, and SGD
takes each key's mean gradient: +0.14% and +2.3%. FTRL takes the same damping as the default: +0.06%
with `--l1 1`. It first stored `z`, from which a warm start with another rate would have rescaled every
weight; it now stores the part of `z` that the L1 penalty cancels.
