# The end of a job, and predicted clicks

## Problem

Under the [amplified pass](amplified-pass.md), drifting logs predicted 0.93 to 1.07 times the clicks of tuned sequential
AdaGrad, against a limit of 3%. Four cells of the suite were over 0.1% worse than 45bbe1d, the rule had 19 constants, and
most `fm` cells at 200M rows had no reference. A figure is one run of `simulate_delay` unless marked "cluster".

## Predicted clicks

We suspected delay, and the bfloat16 intercept. Float32 on the wire changed the ratio by at most 0.005. Sequential AdaGrad
with the job's own rate and `A` ("matched") showed the cause. Clicks of `lr` over the reference's, whose `A` is fixed at 1:

| Input | Matched | Sequential, `A` also tuned | Job, 8 workers | Job without cooldown |
|---|---|---|---|---|
| `ad_log`, 2M, seed 901 | 0.959 | 0.962 | 0.955 | 0.961 |
| `click_farm`, seed 201 | 1.013 | 0.870 | 1.036 | 1.006 |
| `click_farm`, seed 901 | 0.949 | 0.996 | 0.939 | 0.947 |

Sequential models thus differ from each other by up to 13%, and the search's larger `A` has the lower loss, so we kept it.
The suite now checks both ratios. Tuning `A` also gives the reference 1% to 7% more gain, of which these jobs would keep 95% to 100%.

The rest was the cooldown, which stayed on unless the sample's last tenth happened to show drift. It is now off whenever
neighbouring rows are similar and the order is `time`. On clusters of 8 to 200 workers and six seeds, the matched ratio is 0.99 to
1.02 on drifting input, except 1.034 for `fm` on `click_farm`, seed 3. The ratio to the reference is 0.91 to 1.10.

## The cooldown's length

| Change in loss from 4,096 rows | 16 public cells: mean | Worst | `lr`, 2,000 rows |
|---|---|---|---|
| None | +0.46% | +3.7% | -0.6% |
| 1/10 of the sample (chosen; one constant fewer) | -0.37% | +0.25% | -0.4% |

The worst cell was sorted input, whose order the longer cooldown hid from the search. Comparing the orders without any cooldown
shuffled a stationary input. They are now compared with the share of the input that the job's cooldown covers. That made 80
correlated features look drifting (+0.31%), so drift now requires similar neighbours. SGD also gets the cooldown.

## Cells worse than 45bbe1d

Small inputs differed only in which rows the search held out: over 30 inputs of each kind, the mean change was -0.02% to +0.01%,
with deviations of 0.06% to 0.20%. Mean change in percent from that split, with the new cooldown:

| Score | `lr`, 2,000 rows | 20,000 | `fm`, 2,000 | 20,000 | Public cells |
|---|---|---|---|---|---|
| One fold | -0.41 | -0.02 | +0.04 | +0.03 | -0.37 |
| Plus the second half's progressive loss | -0.50 | -0.07 | -0.15 | -0.05 | One is +1.0 |
| Up to 10 folds, within a large sample's cost (chosen) | -0.52 | -0.06 | -0.20 | -0.06 | -0.41 |

One suite cell, `fm` on 2,000 rows with about 60 clicks, is now +0.22%, and the worst of 30 is +0.65%. Half the prior gained 0.03% there,
and a lower factor rate nothing.

Warm `fm` lost a repeatable 0.13%, because each job repeated the factors' long first steps. `B - 1` is now multiplied by the
job's share of the model's examples, which gains 0.09%. Continuing one schedule across jobs gained 0.14%, but would leave a nightly
job at `1 / sqrt(B)` of its rate. Warm `fm` on 2M rows of `interactions`, seed 901, has no margin: clusters kept 97.9% and
99.7% of the gain before this change, and 98.2% and 98.4% after it.

`lr` on 10M warm drifting rows is +0.02% to +0.13% in six alternating pairs of clusters, with a mean of +0.08%.

## `fm` at 200M rows

The reference's search now starts at its best setting for an eighth of the rows, and takes 1 to 4 rounds at full size. Its best
factor `A` on `interactions` is 16, 64 and 1,024 at 3M, 25M and 200M rows, where the sample gives about 5. Clusters, cold:

| Factor `A` times | Rate times | `B` | Excess |
|---|---|---|---|
| 1 (kept) | 1 | 6 | +0.44% to +0.56%; warm +0.69% |
| 1, with a quarter of the rows in flight | 1 | 6 | +0.46% |
| 21 | 1 or 2.1 | 6 | +0.59% or +0.75% |
| 97 | 1.8 | 6 | +0.22% |
| 85 | 3 | 3 | +0.46% |
| 85 (b42205c) | 1.7 | 3 | +0.06%, +0.08%; warm +0.26%, +0.34% |

b42205c derived these multipliers from the input's size. We checked it on the default generator only up to 10M rows, which was a
mistake: there it lost 0.14% at 25M rows, and was 0.48% behind 45bbe1d at 600M. It was reverted. Size alone does not determine
these settings; trials at two sample sizes could measure their trend.

## The order of the last rows

An old unit may be overtaken by half of the units after it. Relaxing that would save 3 to 6 s of a simulated fleet's 45 to 50. With splits of 8 runs on drifting input:

| Overtaken by | Loss | Predicted clicks |
|---|---|---|
| 3/4 | -0.03% to +0.20% | -9% to +5% |
| 7/8 | +0.10% to +0.32% | Up to +2.5% |
| Any number, before the last 2% of the job | +0.06% to +0.45% | Up to +3.5% |
| Half, or the taper's floor (clusters, 100M and 200M rows) | At most +0.04% | Up to +2.2% |

Stationary input with late keys lost at most 0.02%, and local clusters on hourly files 0.05%. Half stays.

## Lagging replicas

A run that is alone in flight now pulls with the grant's durable log index, so no replica answers without its predecessor. The job of
the late-keys test then kept 98.8% to 99.9% in 104 runs on a loaded machine. The earlier failure was 1 in 170, so that does not prove the cause.
