# The amplified local pass

## Problem

Under the [plain local pass](update-rule.md), a frequent key's concurrent pushes replace each other, so its
error shrinks by only `2 / L` per round. That limited a job to 1% of its rows in flight, or 133 push
latencies. It also lost quality on two new generators. Clusters of 45bbe1d with 8 workers, under revocations:

| Input, seed 201 | Excess over tuned sequential AdaGrad | Gain kept |
|---|---|---|
| `lr`, `ad_log`, 2M rows, two runs | +0.82%, +0.89% | 90% |
| `lr`, `ad_log`, 10M rows | -0.03% | 100% |
| `fm`, `interactions`, 10M rows | +1.59% | 91% |

The first version of each generator was too easy. With half the drift, delay cost the old rule 0.06% to 0.09%. With
rank-8 terms between all pairs of fields it cost 0.01% at 25M rows, and with six strong pairs 2.3%.

Unless marked "cluster", a figure below is one run of `simulate_delay`: the excess log-loss in percent over
the same job with one unit in flight. All these inputs informed the rule.

## The formulas

A worker pulls each key's weight `w0` and accumulator `H`, and runs sequential AdaGrad over its rows.
It assumes that `σ - 1` concurrent pushes move the key as it does, and pushes only its own change `δ`. For a row of
`L` features with label `y`:

```
row:     p = sigmoid(Σ (w0 + δ) x);  h = p (1 - p);  m = row weight * min(1, 2 mean L / L)
         r = p - y + clamp(h Σ (σ - 1) δ x, -1, 1)
key:     g = m r x;  δ -= rate * g / sqrt(A + H + σ q + g²);  q += g²;  k += d L m h x²
push:    q;  c = k / (σ k + sqrt(A + H + σ q) / rate);  u = δ + c w0
server:  w = (1 - c) w + u;  H += q
```

The amplification `σ` follows from the rows in flight and the key's past frequency, and the damping `d` from how many
features occur together. `A` is the initial accumulator. Without delay, this is sequential AdaGrad. For a key that occurs once, the
server does `w -= g / max(sqrt(A + H + g²) / rate, d L s H)`, where `s` is the share of the committed rows that the pull missed.

Factors follow the same rule; in `fm`, frequent keys' factor steps start longer and end shorter.

## Amplification for each key

A pass adds `(σ - 1) δ` to its scores, as if the other pushes moved each key as it does. With `σ = M` for
all keys, that is wrong for a key that only this push has, which then learns `1 / σ` of what it should. We expected
to need a switch for each job. The key's accumulator already tells: its share of the intercept's `H` is the key's
past frequency, and occurrences beyond that frequency are this push's own. `lr`, 8% in flight, units of 4,096 rows:

| Input | Old rule at 1% | `σ = M` | `σ` from history (chosen) | With 4 times the history | History, 8 pushes |
|---|---|---|---|---|---|
| ml-tag | 0.01 | 0.24 | 0.23 | 0.24 | 0.14 |
| sorted by user | 0.04 | 2.01 | 0.60 | 0.70 | 0.41 |
| sorted by tag | -0.07 | 3.19 | 0.62 | 1.55 | 0.30 |
| criteo-912k by category | 0.00 | 0.34 | 0.30 | 0.29 | 0.24 |
| Generator, 10M rows | -0.01 | 0.09 | 0.09 | 0.09 | 0.01 |
| Late keys, 10M rows | 0.34 | 0.34 | 0.39 | 0.34 | 0.13 |

The bound on a row's gain hardly matters for `lr`: 1/4 to 2 changes these by at most 0.2 on ml-tag and 0.03 elsewhere.
Scaling `c` down where `σ` covers all the pushes that history predicts gained 0.06 on `ad_log`, and lost 4 to 9 on sorted
input, where history underestimates them.

## Damping

Frequent keys have `σ = M`, so their directions contract by at most 1 per round whatever `d` is. They also absorb
what rare keys share. That leaves coupled keys, hence `d = ρ`, and the centring of the factors' gradient is gone.

That argument needs keys whose `c` saturates within a push. The weights have the intercept, and the factors may have
none. On 40 uniform fields of 200 values, `fm` diverged with about 400 pushes of 256 rows. A push of `n` rows saturates a key
of frequency `f` if `n f d > 2`, so the factors' `d` is now at least `min(2 / (n f), 1/4)`; that run then lost nothing.
We also tried to drop the bound on tiny units, and `fm` diverged with units of 8 rows.

## The limit

| Predictor of the loss at 8% | ml-tag | by user | TF-IDF, 1M | Duplicates, 10M | Generator, 10M | Cost |
|---|---|---|---|---|---|---|
| The loss itself | 0.23 | 0.60 | 0.54 | 0.04 | 0.09 | |
| A delayed trial on the sample (e00f671) | 0.21 | 0.23 | 0.11 | 0.50 | 0.09 | 60-180 ms |
| `G`, the sample's gain over its second half, scaled to the job (chosen) | 3.8 | 6.0 | 0.4 | not recorded | 0.13 | One evaluation |

The trial's noise is as large as the tolerance. Neither predicts TF-IDF, which only the size rule protects: the limit
grows from 1% to 8% between 0.82M and 1.64M rows. A larger input of that kind may lose a few tenths of a percent.

A taper of 1/2 left late keys at 0.39, and one of 1/3 took 36 rounds. A taper of 1/4 that ends at 1/32 of the cap gives
0.23 in 31 rounds, at any size. A window of 32% instead of 16% changed `ad_log` and late keys by at most 0.02, with
splits of 8 runs.

## Factors

`fm` on 10M rows of `interactions` depends on the number of pushes as much as on their rows. With an early form of the
schedule below, against the same job without delay:

| In flight | 0.26% | 0.5% | 1% | 1% | 1% |
|---|---|---|---|---|---|
| Pushes | 6 | 12 | 4 | 8 | 25 |
| Excess | 0.12 | 0.56 | 0.36 | 0.74 | 1.2 |

The plain generator loses 0.09 with 8% in 8 pushes, but the sample does not tell the two apart: `G` is 0.16% and 0.32%. So
factors get `1% / sqrt(S)`, about 0.5%. A quarter of the factors' damping regains 0.3 to 0.5, and has no stability margin.

The sample's best factor rate is also half of the whole job's. At 0.6% in flight:

| Longer steps for | `interactions`, 10M | Generator, 5M |
|---|---|---|
| No key | +0.77 | -0.01 |
| All keys, falling linearly | -0.38 | +0.12 |
| Keys with a large accumulator, falling linearly (chosen) | -0.27 | +0.06 |
| Keys with large factors | -0.38 | +0.13 |

Smaller initial factors in place of a larger `A` gained another 0.27 and 0.10.

## The search

Most of the miss on `ad_log` was not delay. The last tenth of the sample shows one moment of the day, and on seed 2 it chose
a rate of 0.057 where 0.14 is best, which cost 0.7%. Scoring each block of the second half before training on it gained 0.3% to
1.1% on three of four seeds. On shuffled rows it cost up to 0.15%, so it applies only if the linear model's progressive loss is
lower in time order, and may only raise the rate. Applying that test to factors cost `fm` up to 1.6% on real clusters.

Page faults took 44% of the search's CPU time for `fm`. Reusing the trials' memory, and merging the keys that occur once, cut its
planning from 1.29-1.37 s to 0.87-0.94 s on a loaded machine.

## The end of the job

On clusters, identical jobs on 2M rows of `ad_log` predicted 0.99 to 1.10 times the actual clicks, even with one worker. The
simulator's runs agreed within 0.3%. A run that was "alone in flight" was granted before its predecessor's commit was durable,
so both corrected the same error without amplification. Such a run now waits, and 12 jobs gave 1.079 to 1.095.

## Rare clicks

On `click_farm` (seed 201, 3M rows) the sample had about 2,000 clicks, and the search chose a rate of 0.069 where 0.14 is
best. The sample of `lr` now grows to hold 8,192 rows of the rarer label, up to the existing bound of four times its size.

| Seed | 201 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| Sequential gain kept, smallest sample | 93.1 | 102.0 | 103.8 | 97.5 | 100.6 |
| Four times the sample (chosen) | 100.7 | 104.1 | 101.6 | 105.1 | 102.4 |
| That, without the final cooldown | 102.9 | 104.1 | 96.6 | 104.1 | 99.7 |

Clusters keep 98.6% to 100.0% on seed 201 instead of 91.5%, and 99.8% to 104% on three new seeds. The larger sample also measures a
larger `G`, so these jobs take 34 to 52 rounds instead of 34. Planning takes 0.31 s instead of 0.14 s at 3% clicks.
The sample is unchanged at 25% clicks, and from 110M rows of 39 fields, where it already had its largest size.

Predicted clicks still miss: 0.93 to 1.07 times the sequential model's, which itself predicts 0.80 to 1.17 times the actual
clicks of the next hour. Without the cooldown, the simulator's range widened from 0.95-1.04 to 0.93-1.08.

## An independent check

Clusters under revocations, on seeds that informed nothing. A cell is the worst excess over tuned sequential AdaGrad, and the gain kept:

| Input | Workers | `lr` | `fm` | Predicted clicks |
|---|---|---|---|---|
| `ad_log` as 23 zstd files, 10M rows, seed 7411 | 8, 32 | -0.21% (102) | +0.19% (98.4) | 0.98-1.01 |
| The same rows, generated | 8 | -0.21% (102) | +0.11% (99.1) | 0.99-1.00 |
| Suite `hourly`, seed 901 | 8; `lr` also 64, 200 | -0.06% (100) | +0.08% (99.3) | 0.98-0.99 |
| `ad_log`, 2M rows cold and warm (`lr` also 10M), seed 901 | 8 | -0.16% (101) | +0.02% (99.8) | **0.95**-0.99 |
| `interactions`, likewise | 8 | -0.03% (100) | +0.13% (99.0) | 1.00 |
| Suite `weights`, seed 901 | 8 | +0.10% (99.4) | +0.07% (99.5) | 1.00-1.01 |

With the files and 32 workers, a unit of `lr` committed on average 6% of the job away from its position, and at most 27%.
The suite `weights` is 0.03% to 0.08% worse than 45bbe1d.

The test of late keys at 2M rows once kept 97.9% on a loaded machine. About 170 more runs kept 98.6% to 100%. Pausing etcd,
a server or a worker did not reproduce it, and counting commits that are not yet durable in `M` gained nothing.
An untested cause is that one of the last runs, which are not amplified, pulls from a lagging replica.

## Short passes

`lr` diverged on 40 uniform fields of 200 values with `--unit-size 256`. The bound on `σ` lets the intercept absorb only `1 / (2 L)`
of a shared residual per row. In a pass of `n` rows the other keys thus see `2 L / n` of it, and correct that `1 / d` times.
`d` is now at least `2 L / n`. The log-loss is 0.5325 with default units:

| Units | `d = 1/8` | `d ≥ 2 L / n` |
|---|---|---|
| 256 rows, cluster of 200 workers | 0.6300 | 0.5331 |
| 256 rows, 400 workers | 0.6019 | 0.5335 |
| The same at a rate of 0.3 | 1.1698 | 0.5377 |
| 512 rows, 400 workers | 0.5329 | 0.5332 |

Default units have the same `n / L` at 400 features per row; that was not run.

## Which constants are needed

| Removed | Effect | Decision |
|---|---|---|
| The limit of one unit in flight for every 16 rows of a tiny unit | With the damping above, `fm` loses 0.01% on units of 8 rows, in 340 rounds instead of 260,000 | Removed |
| The factors' bound of 1/4, for the stability bound of 1/2 | -0.02% to +0.01%; up to 47% more rounds with units of 256 rows | Removed |
| The weights' least `d`, 1/8 | +0.02%, and the divergence above grew by 1% to 5% | Kept as a margin |
| `G` | ml-tag +0.11%, and by user +0.23%, with 200 workers | Kept |
| `S` | Duplicate fields with `lr` +0.02%; `fm` not run | Kept, since it sets the limit of `fm` |
| The order's margin of 0.5% | ml-tag +0.23%, and with `fm` +1.05% | Kept |
| The 1/3 in the factors' first rate | +0.07% to +0.21% on 2,000 rows and +0.07% on `interactions`, but -2.1% for `mf` on 300,000 ratings | Kept; `mf` deserves another look |
| The cooldown | At most +0.04% on six inputs, but see rare clicks | Kept |

That leaves 18 with the ramp's floor, and 19 with the sample's 8,192 clicks. [Later changes](job-end-and-calibration.md)
removed the cooldown's length, and explain the predicted clicks.
