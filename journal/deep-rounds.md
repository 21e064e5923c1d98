# Fewer rounds for a large deep job

A deep job lasts at least its rounds times the latency from pull to commit. With [the first rule](deep-update-rule.md) that was 1,000 rounds, and 110 more for the ramp. At 500 rounds, a job of 100M rows
missed a whole term of its generator, and was 4% worse. Now a job of 200M rows or more takes 500 rounds, and about 3 for the ramp.

## Centering

Adding one vector to all of a field's embeddings does what a bias does. So all 39 fields correct the same error of the bias, each with a delay, and they oscillate together. The ramp and the damping
only kept that small. The worker now subtracts 0.9 of a batch's mean gradient of the network's input from each row's, before it sums them for each key. That is nearly the gradient for centered features.
The remaining tenth, which AdaGrad scales up again, trains a key that all rows of a batch have.

## Emulation

No GPU was available, and a core trains 20,000 rows a second. So the emulation has 12,288 rows in a round, at most 300 keys in a field, and labels whose noise is reduced to that of a job of 200M rows.
It adds to the accumulators what that job's pushes would. The noise of sampling the rows remains, so it behaves as a smaller job does. It is not in the repository; `simulate` has the same rule with real noise.
Each cell is one run of `higher_order`, as the excess log-loss over the true probabilities, in percent. The losses have plateaus near 6 and 1.7, where terms are still missing.

| 500 rounds | After 20% of the rows | At the end | With 3% clicks and another seed |
|---|---|---|---|
| The first rule | | | 0.87 |
| No ramp | 23.2 | 1.75 | |
| No ramp; rates that rise for 20 rounds | 22.0 | 1.67 | |
| No ramp; initial stddev 0.2 | 20.4 | 1.64 | |
| Centering, no ramp | 9.4 | **0.10** | |
| That with damping 12 | | | 0.31 |
| That with 0.9 of the mean, and shares by rows instead of curvature | 11.2 | **0.10** | **0.30** |

| 250 rounds | At the end |
|---|---|
| Two windows in a round, no centering | 9.4 |
| That with centering and damping 10 | 1.6 |
| One window, with centering and damping 10 | 1.6 |

**Wrong guess: that 4,096 rows in a round would rank the rules.** Sampling noise then decided which terms were found: 24 settings of 500 rounds ended between 1.7 and 9.9, nearly all on one of the two plateaus.
They included whitened output gradients, a full inverse for the fields, momentum for the embeddings, whitened steps, and other rates, ridges and look-aheads. Only twice the dense rate was clearly worse.

**Not built: fresh dense layers and hot keys with stale rare keys.** At 500 rounds, [the servers' links limit the night](deep-night.md), and no longer its latency.

## On a fleet

Single runs without revocations, with 11 workers or more, of a prototype that centered each run fully. The reference has the settings of 20M rows, and was not tuned again.

| `higher-order`, 100M rows, seed 1 | Log-loss | Excess, % | Predicted clicks over actual |
|---|---|---|---|
| `fm`, with the setting of 20M rows | 0.45316 | | 1.006 |
| The reference | 0.38790 | | 0.999 |
| The first rule, 1,000 rounds | 0.38823 | +0.08 | |
| 500 rounds, with a ramp of 1/8 | 0.40440 | **+4.25** | |
| Centering and the short ramp, 500 rounds | 0.38822 | +0.08 | 1.000 |
| That with damping 12 | 0.38820 | +0.08 | 0.998 |
| Damping 12 and an initial stddev of 0.2 | 0.38852 | +0.16 | 0.998 |
| Damping 12 and two windows in a round | 0.38818 | +0.07 | 0.999 |
| Damping 12 and 1,000 rounds | 0.38793 | +0.01 | 0.999 |

Seed 2 had 0.38499 with the first rule and 0.38498 with centering, damping 12 and 500 rounds. On the night's generator with 60M rows and `scale=0.72`, those two had 0.11557 and 0.11566,
the reference 0.11559, and sequential `lr`, which is the right model there, 0.11551.

So the rates and the damping stay. 500 rounds sufficed at 100M rows, but a missed term costs twenty times the target, so the default reaches 500 only at twice that size: it is `1000 * sqrt(5e7 / rows)`, from 500 to 1,000.

### With the final defaults

At `543ea806`, with 14 workers and 3 servers; single runs. No reference ran at 200M rows, so the last column bounds the excess. The reference at 100M rows has 1.20 there.

| Input | Rows | Log-loss | Predicted clicks over actual | Over the reference, % | Over the true probabilities, % |
|---|---|---|---|---|---|
| The night's generator | 60M | 0.11559 | 0.999 | **0.00** | |
| `higher-order`, seed 1 | 21M | 0.39353 | 1.000 | **-1.20** | 2.67 |
| | 100M | 0.38805 | 0.999 | **+0.04** | 1.24 |
| Seeds 1 to 3 | 200M | 0.38664; 0.38344; 0.37143 | 1.000 to 1.001 | | 0.87; 0.85; 0.88 |
| Seed 1, warm | 200M | 0.38538 | 1.000 | | 0.56 |
| `bursts` | 200M | 0.22478 | 0.999 | | 1.19 |
| `rare-drift` | 200M | 0.09479 | 0.999 | | 1.76 |

## Small jobs

The product on 2M rows, with 4 workers, no revocations, and a taper of a few rounds. The mean in parentheses is [the first rule's](deep-update-rule.md#the-product-against-the-reference), under revocations.

| Case | Excess for seeds 1 to 3, % | Mean |
|---|---|---|
| `bursts`, cold | -0.18; -0.17; -0.17 | -0.17 (-0.34) |
| `bursts`, warm | +0.07; -0.78; -1.09 | -0.60 (-0.99) |
| `higher-order`, cold | +0.89; -0.49; -1.20 | -0.27 (-0.16) |
| `higher-order`, warm | +0.15; -0.46; -0.78 | -0.36 (-0.20) |
| `rare-drift`, cold | +0.05; +2.21; -2.89 | -0.21 (-0.21) |
| `rare-drift`, warm | +1.40; -0.73; -1.64 | -0.32 (-1.28) |

Every mean meets the target. The warm means are higher than before, mostly from one run each; three seeds cannot tell that from chance.
`ad_log` has keys that are constant for long. On 1.5M rows with two seeds, the loss changed by -0.07% and +0.05%. Both rules predicted 1.04 to 1.18 times the clicks of its held-out hour; no reference was run.

## Real data

The cold start trains on the first half of [each set](../docs/quality.md#real-data), and the warm start on the second. The reference and `fm` were tuned on the held-out rows, for each start.
The product had its defaults, 2 workers and no revocations. Single runs:

| Set | `fm` | Reference | First rule | Now | Excess, % | Predicted clicks over the reference's |
|---|---|---|---|---|---|---|
| criteo-912k, cold | 0.4759 | 0.4745 | 0.4741 | 0.4746 | +0.02 | 0.99 |
| Warm | 0.4695 | 0.4674 | 0.4672 | 0.4676 | +0.05 | 1.00 |
| ml-tag, cold | 0.2724 | 0.2722 | 0.2677 | 0.2676 | -1.7 | 1.01 |
| Warm | 0.2453 | 0.2443 | 0.2415 | 0.2408 | -1.4 | 1.01 |
| frappe, cold | 0.2203 | 0.2431 | 0.2303 | 0.2269 | -6.7 | 1.00 |
| Warm | 0.1796 | 0.2008 | 0.1826 | 0.1804 | -10.2 | 1.01 |

On Criteo, `dcn` keeps 94% and just under 90% of the reference's gain over `fm`. On frappe's 200,000 rows, tuned `fm` is better than either network.
