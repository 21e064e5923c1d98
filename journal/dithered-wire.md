# Fewer bits for the deep model, with dither

## Problem

A [quarter of the night](deep-fleet.md) moved 470 bytes for each example, which filled the servers' links. A run of 8,000 rows has 7.6 distinct keys for each example, of which 5.8 occur once; one of 16,000 has 6.4 and 4.8.
Bytes for each example of the shorter run, calculated from the formats:

| | [Quantized](sparse-wire.md): 8-bit pulls, 4-bit pushes | Dithered: 5 and 2 bits | Chosen: dense layers with 6 and 3 |
|---|---|---|---|
| Keys, in the pull and for the second replica (80 with 48-bit hashed keys) | 61 | 61 | 61 |
| Embeddings: pull | 137 | 84 | 84 |
| Embeddings: two pushes | 153 | 76 | 76 |
| Dense layers: pull | 93 | 58 | 69 |
| Dense layers: two pushes | 96 | 48 | 70 |
| Headers and TLS | 5 | 5 | 5 |
| **Total** | **545** | **332** | **365** |

`deep_traffic --parts total --run-size 8000` measured 332 for the middle column, and 185 disk bytes. With 16,000 rows, the replay measured 386 and 233 for the first two columns; the third adds 17.
**The goal of 300 at 8,000 rows is missed.** Pulls of 4 bits would give 306, but quality binds first.

## The format

Stochastic rounding with 2 bits has three levels, and [doubles the variance](dense-wire.md#the-format). With subtractive dither, both sides derive a random offset from a seed in the block: the sender adds it and the receiver subtracts it.
The error is unbiased, half as large, and all four levels are usable. A scale takes one byte instead of two. Pulls are dithered too, with a seed for each unit, so their errors average out over the workers;
rounding to nearest would show every worker the same wrong weight. No worker or server keeps an error, and a replica remains a function of the staged bytes.

| Bits | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|
| Mean squared error over the variance of Gaussian values, in groups of 16 | 0.21 | 0.037 | 0.008 | 0.002 | 0.0005 |
| In groups of 64 | 0.30 | 0.057 | 0.012 | 0.003 | 0.0007 |

Bit planes of 16 values serve every bit count with one AVX2 kernel: 7 to 12 ns to encode 16 values and 3 to 8 to decode them, on a loaded Zen 5. That is 0.6% of a worker's profile.
Zero is no longer exact within a group, so PyTorch layers, which may be frozen, and the exact checks keep the quantized format.

## What it costs

Held-out log-loss over that of 8-bit pulls and 4-bit pushes, in percent, with 3 workers and soft labels. Single runs; repeats differ by about 0.1 with linear labels, and 0.1 to 0.6 with `higher_order`.

| Embeddings; dense layers (pull/push) | Linear labels, 2M rows | Change in predicted clicks | `higher_order`, 2M rows, seeds 1 and 2 |
|---|---|---|---|
| 8/4; 8/4, dithered instead of quantized | -0.01 | -0.2% | +0.6, -0.1 |
| 4/4; 8/4 | +0.05 | -0.2% | |
| 8/4; 4/4 | +0.05 | **-1.5%** | |
| 8/2; 8/4 | +0.19 | +0.3% | +0.9, +0.2, with 5-bit pulls |
| 8/4; 8/2 | +0.11 | +0.4% | +1.4, +0.2 |
| 5/3; 5/3 | +0.08 | -0.3% | |
| 5/2; 5/2 | +0.22 | -0.4% | +2.6, +0.7 |
| 4/2; 4/2 | +0.32 | -1.2% | +2.9, +0.8 |
| 3/2; 3/2 | +0.47 | -3.6% | |

- **Dense pulls lower the predicted clicks,** probably because the look-ahead multiplies the variance of their noise by 5, and the model that is trained with noisy logits is scored without.
- With 8M rows, 5/2 still cost 0.16% with linear labels, and 0.4% and 2.8% with `higher_order`.
- With centered gradients and 2M rows of `higher_order`, seeds 1 to 3, 5/2 cost 1.8%, 0.8% and 1.3%, and 6/3 cost 1.2%, 0 and 0.5%. Pushes of 8 bits were no better than those of 4.
- With 750M rows of `higher_order` on a fleet, 5/2 had 0.38521 and 0.991 predicted clicks for each actual one, and 8/4 had 0.38480: 0.1% less. The two runs also differed in their ramps.
- **The chosen bits, on that job with centered gradients:** 0.38455 and 0.994 predicted clicks at 5.75M examples/s, against 0.38439 and 0.998 at 5.22M with 8/4. That is 0.04% of the loss for 10% of the rate.
- With a click rate of 3% and 5/2 on both tables, the night and its quarter predicted only 0.985 clicks for each actual one. We did not separate the causes.

**Wrong guess: that 20% more variance would not be measurable.** Gradients are concentrated in a few directions and the noise is not, so it probably hides the weak directions in which interactions are found.
A large job has far more rows in a window. So only a job of 500M rows or more takes few bits, and its dense layers take one more each way, which is the cheaper half. Sizes between 8M and 750M rows were not measured.

## Not built

- **Differences from the dense weights that a worker holds.** About 3 bits instead of 6, which is 17 bytes at 16,000 rows, for a history on each replica and replies of variable size.
- **Fewer bits only for keys that occur once.** A second list costs a bit for each key and a second block. In a large job the frequent keys are those whose noise averages out best.
- **A random rotation and Lloyd-Max levels.** An error of 0.13 instead of 0.21 with 2 bits, which is worth 9 bytes, for a transform in every update.
- **Dropping small gradients of rare keys at random.** It would save updates too, but changes which rows a model has.
- **Shorter keys.** A key's shard is 7 of its 31 bits, but the shard and the stored order come from different hashes.
