# The update rule

## Problem

The [summed rule](summed-rule.md) matched sequential training on our generator. On frappe sorted by user
it scored up to 0.86 against a constant's 0.635, and on a drifting day it predicted half of the clicks.

Unless marked "cluster", figures are one run of `simulate_delay` with as many units in flight as the plan
allows, on inputs that the rule was tuned on. A cell is the excess log-loss over tuned sequential AdaGrad.

## Two rules under the same search and limit

Commit 71a439c has both; there, `--optimizer damped-adagrad` selects summed, centred, damped gradients.
Both got the rates that the search finds for sequential training, which favours the local pass: the summed
rule would need lower ones on short rows. Units have 4,096 rows, in the file's order.

| Input | `lr` local | `lr` summed | `fm` local | `fm` summed |
|---|---|---|---|---|
| Generator, 5M rows (`fm`: 3M) | -0.02% | +0.03% | +0.07% | +0.20% |
| The same with new keys in the last fifth | +0.30% | -0.02% | | |
| Drifting log, 4M rows | +0.15% | +0.10% | +0.09% | +0.02% |
| criteo-912k | +0.01% | +0.24% | -0.08% | +0.29% |
| criteo-912k by category | -0.02% | +1.4% | +0.11% | +1.3% |
| frappe | -0.10% | +35% | -5.3% | +18% |
| frappe by user | +0.83% | +52% | -2.4% | +64% |
| ml-tag by user | +0.28% | +13% | +4.3% | +21% |
| The same, pushes of 1 to 32 units of 256 rows | +0.35% | +9.2% | | |
| Generator, such pushes | -0.03% | -0.03% | +0.09% | +0.13% |
| Value bytes per example, pull and push, generator | 85 | 34 | 663 | 564 |
| Worker arithmetic, ns per example, loaded machine | 150-200 | 50 | 540 | 370 |

The local pass stays, because it is exact without delay and survives grouped rows. The summed rule is
cheaper and tolerates more delay on mixed rows: with 2% of a 3M-row `fm` job in flight it loses 0.4% to
1.5%, and the local pass 1.0% to 1.2%; with 5% of 100 dense features, 0.2% against 7.8%.

`benchmarks/main_job` at 2dfbabd, alternating with the release on an idle machine, in M examples/s:

| | Release | Local pass | Median | CPU seconds |
|---|---|---|---|---|
| `lr` | 5.48, 6.06, 7.50 | 4.65, 5.43, 5.56 | -10.4% | 42 to 45 |
| `fm` | 2.25, 1.93, 1.85 | 1.33, 1.38, 1.25 | -31% | 138 to 188 |

The pass itself is 7-8% of the job's CPU time. The rest is the search, wider rows, smaller `fm` units and
the ramp and taper. A default that can be worse than a constant on a real log costs more than that.

## The damping

Near the optimum a direction follows `dw/dt = -a w(t) + (a - b) w(t - delay)`, where `b` is its true
contraction and `a` the pushed one. That is stable at any delay if `b < 2a`. Moving all `L` weights of a
row together gives `b = L` times one key's curvature, so `d = 1/2`. The price is that a frequent key's own
error shrinks by only `2 / L` per round, hence more rounds for long rows.

Small tests hide instability, because the loop gain grows with the square root of the job's size. With
factor `d` = 1/4, 1/8 and 1/16, 3M to 20M rows only got better. A test with 8 values per field, a small
contraction per unit and 2-4% of the job in flight behaves like a billion rows:

| Weights' `d`, factors' `d` | Plain | 26 duplicate fields |
|---|---|---|
| `lr`: 1/2 | stable | stable |
| `lr`: 1/4 | diverged | diverged |
| 1, 1/2 | stable, 7.4% above the summed rule | stable |
| 1, 1/4 | stable, 3.3% above | diverged |
| 1, 1/8 | diverged | diverged |
| 1, 1/8, centred factors | stable, 1.5% above | diverged |
| Summed rule | stable | diverged |

So the factors' gradient is centred, which removes their common direction, and their damping covers what
remains. If a share `ρ` of a row's features moves together, the weights use `ρ` of the margin of 2, and the
factors `ρ α / d`, where `α` is the share of the factor sum's square along that direction. Taking `α = ρ`
gives `d = ρ²`. That is an estimate, not a proof. Clusters of 200 workers were stable on four such inputs
of 1e9 rows and on 400 epochs of criteo-912k. Centring the weights too cost 0.2 points at 20M rows.

That estimate was wrong for short rows, where one pair can dominate. The simulator never showed it, but on
clusters 4 of 18 runs of `mf` lost 1.2% to 6.6% of RMSE instead of 0.85%, and one earlier run 200%. With
`d` at least `1 / L`, 30 of 30 runs lost 0.77% to 0.85%.

With rates forced to 4-6 times the best, `fm` diverged within its first 100 units, so its ramp is slower.
Units of 8 or 32 rows diverged whatever the ramp, so few of those may be in flight.

## The end of the job

The simulator showed no cost of delay on a drifting day of 10M rows. Clusters predicted 4-7% fewer clicks
than the sequential model. The scheduler granted the last clock's units by owner, so the job ended on a
random one of its last 14 minutes. That clock is now granted in order, and a unit waits for any older one
that would otherwise be followed by fewer units than it missed.

| Shrinking the steps at the end | Correlated features | Warm drifting log |
|---|---|---|
| None | +0.13% to +1.3%, by the last rows' noise | +0.30% |
| All keys, last 4% | -0.48% | +1.5%, 12% fewer clicks |
| Frequent keys, last 3% | -0.47% | +0.39%, 5% fewer |
| Frequent keys, last 4,096 rows (chosen, unless the search finds drift) | -0.47% | +0.25%, 2% fewer |

## What else failed

- Dividing the residual by 1 + its row's total step, as an implicit update does: `fm` on frappe +6.1%
  against -2.2%. The row weight `m` handles long rows as well.
- Scaling every key to a magnitude of 1: +2.7% on TF-IDF. Keys within a factor of 3 now share one scale.
- `c` at most 1/2: about 30% less loss from delay, but no margin for dense rows.
- `d = 1/4` for `lr` would fix the miss on late keys (+0.13% against +0.35%), and diverges above.

## Unfinished jobs of the release

Their tables take summed gradients. A local pass with tiny steps yields those, so the old gradient code is
gone. Four jobs (`lr`, two `fm`, `mf`) that the release stopped at 1-2% ended within 0.1% of its own losses.
