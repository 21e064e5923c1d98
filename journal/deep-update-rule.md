# Update rules for the deep model under delay

**No rule has come within 0.2% of the [sequential reference](deep-reference.md) with the full network.** The best is 1.6% worse at 512 rounds and 0.9% at 1,024.

`python -m benchmarks.quality.deep.simulate` computes each window's gradients one round before it applies them, with four windows in a round and 16 pushes in a window. It has no ramp
and no unequal delays, and all pushes of a window use the accumulator after that window. Every figure is one cold start of `higher-order` with 2M rows and seed 1, as the excess held-out log-loss over the
reference. Most of that loss depends on how early a run finds the terms of three fields, so differences below about 0.3% may be chance. Nothing larger, and no warm start, was simulated.

## Each change by itself

The network is reduced: dimension 8, two cross layers of rank 16, and 128 and 64 hidden units. The reference's rates were not tuned again for it. The base, at 512 rounds, is Muon with a rate of 1.5, a weight
decay of 5 and pulls that extrapolate one round; and row-wise damped AdaGrad with a rate of 0.25 that falls to 0, a damping of 16, an initial accumulator of 0.1 and an initial stddev of 0.1.

| Change | Excess, % |
|---|---|
| None | 3.0 |
| Muon whitened by each layer's input moments, ridge 0.1 | **1.0** |
| An accumulator for each value | **1.4** |
| Weight decay 0.3 | **1.7** |
| No look-ahead | 2.6 |
| Momentum 0.97 | 2.7 |
| Dense rate 0.6; 3 | 3.3; 4.5 |
| Damping 2 | 3.2 |
| Initial stddev 0.25 | 3.2 |
| A delay of one window instead of four | 1.0 |
| Windowed Adam with weight decay 0.3; the same without look-ahead | 3.1; 6.1 |

The gains do not add. The second base has whitening, an accumulator for each value, weight decay 0.3 and no look-ahead:

| Change | Excess, % |
|---|---|
| None | 0.9 |
| No whitening; ridge 0.01 | 1.0; 1.1 |
| Dense rate 0.75; 3 | 0.7; 2.1 |
| 8-bit gradients, dense and sparse, rounded stochastically | 0.6 |
| bfloat16 rows, rounded stochastically | 1.2 |
| bfloat16 rows, rounded to nearest | **3.5**, and 4.5% too many clicks |
| 128, 256, 512, 1,024 rounds | 3.1, 1.5, 0.9, 0.05 |

On a generator of trees and a random network with rare clicks, from outside this repository, the second base was 0.3% worse than an untuned reference, and the defaults of custom jobs 0.6%.

## The full network

The reduced network finds few of the terms, so it understates the cost of delay. `fm` is at 9.5%.

| Rule | 512 rounds | 1,024 |
|---|---|---|
| Windowed Adam, rate 1.5, weight decay 0.3, no look-ahead | Diverged to the constant | |
| The first base with weight decay 0.3 | 7.7 | |
| That with whitening | 2.8 | |
| The second base | 3.9 | |
| That with look-ahead, a dense rate of 0.7 and an embedding rate of 0.5 | **1.6** | **0.9** |

## What to use

The last row is the best known: `{"dense_rate": 0.7, "weight_decay": 0.3, "lookahead_rounds": 1, "whitening_ridge": 0.1, "embedding_rate": 0.5, "final_embedding_rate_scale": 0, "damping": 16,
"initial_accumulator": 0.1, "initial_stddev": 0.1, "warmup_fraction": 0.02}`. Whitened Muon did not diverge at twice that dense rate with the full network, or at four times with the reduced one.
No embedding rate above 0.6 was tried, so its margin is unknown. The search ended while it was still gaining. 8-bit gradients cost nothing measurable; bfloat16 rows need stochastic rounding.
