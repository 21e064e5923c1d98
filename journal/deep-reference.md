# The reference of the deep model

`dcn` must come within 0.2% of sequential training of the same network. The reference is in `benchmarks/quality/deep`. It shares only the input readers with the product, and
was written from the network's formula: PyTorch's autograd, AdamW on the layers, AdaGrad for each embedding value, batches of 1,024, and both rates falling linearly to 0.
Matrix products are bfloat16 where the processor has that type, as it had for the stored results. A repeated run on one thread gives the same loss. Held-out labels are the true probabilities.

## A generator on which depth gains

The generators had only linear and pairwise terms. `higher_order` adds 16 terms of three fields: products of latent numbers, and decision trees on their signs.

The first version drew the three fields from all of a row's, with equal weights. At 2M rows the network then gained nothing: 0.2826 against 0.2824 for `fm` with bursts, and 0.512 against 0.492
when the dense pairwise terms were on too. The terms now use the fields with few keys, and their weights fall, so that a small job can learn the strong ones.

On `ad_log` with a click farm and 3% clicks, the network still loses to `fm` at 2M rows (0.1005 at best in six settings, against 0.0999), and predicts 1.2 times the held-out clicks. That case can be
run by name, but has no stored result.

## Tuning

A run takes two minutes on a core, so the rates were tuned by hand, on `higher-order` with 2M rows and seed 1:

| Dense rate | Embedding rate | Initial stddev | Log-loss |
|---|---|---|---|
| 0.003 | 0.1 | 0.01 | 0.4624 |
| 0.008 | 0.1 | 0.01 | 0.4641 |
| 0.003 | 0.25 | 0.01 | 0.4574 |
| 0.003 | 0.1 | 0.05 | 0.4570 |
| **0.003** | **0.25** | **0.1** | **0.4309** |
| 0.003 | 0.25 | 0.25 | 0.4328 |
| 0.003 | 0.6, with an initial accumulator of 2 instead of 0.1 | 0.1 | 0.4315 |

The first four rows predate the logit offset. The embeddings' initial scale matters most, probably because the gradient of a product of three small factors is tiny. On `higher-order`, a warm start with rates of 0.001 and 0.12 was
0.04% worse than with the cold start's. `bursts` had five settings and `rare-drift` two. Batch size and weight decay were not tuned, nor was anything for other seeds or for 8M rows, so a better
reference probably exists. `fm` is `tests/reference`, searched on the cold start of seed 1; it has no rate decay.

At 20M rows, seed 1 gave 0.39846 with those settings, 0.39829 with batches of 4,096, and 0.39831 with those and a dense rate of 0.006. The second is stored. It was fixed after the rule's first runs at that size, which did not affect the choice.
These runs numbered the keys differently from `reference.py`, to save memory, so that program starts from other random values and will not repeat them exactly. `fm` had two settings.
The program now streams its input, so 100M rows took 57 minutes on two cores, with the settings of 20M.

## Results

| Case | Cold | `fm` | Gain | Warm | `fm` | Gain |
|---|---|---|---|---|---|---|
| `bursts,rows=2097152,seed=1` | 0.25731 | 0.27298 | 5.7% | 0.24895 | 0.27006 | 7.8% |
| `bursts,rows=2097152,seed=2` | 0.25006 | 0.27363 | 8.6% | 0.24563 | 0.26846 | 8.5% |
| `bursts,rows=2097152,seed=3` | 0.23969 | 0.27103 | 11.6% | 0.23479 | 0.26731 | 12.2% |
| `higher-order,rows=2097152,seed=1` | 0.43091 | 0.47163 | 8.6% | 0.42230 | 0.46683 | 9.5% |
| `higher-order,rows=2097152,seed=2` | 0.42197 | 0.46638 | 9.5% | 0.41340 | 0.46021 | 10.2% |
| `higher-order,rows=2097152,seed=3` | 0.40843 | 0.46811 | 12.7% | 0.40039 | 0.46230 | 13.4% |
| `higher-order,rows=8388608,seed=1` | 0.41765 | 0.46297 | 9.8% | not run | | |
| `higher-order,rows=20971520,seed=1` | 0.39829 | 0.45856 | 13.1% | not run | | |
| `higher-order,rows=20971520,seed=2` | 0.39017 | 0.45088 | 13.5% | not run | | |
| `higher-order,rows=20971520,seed=3` | 0.38034 | 0.45130 | 15.7% | not run | | |
| `higher-order,rows=100000000,seed=1` | 0.38790 | 0.45316 | 14.4% | not run | | |
| `rare-drift,rows=2097152,seed=1` | 0.11381 | 0.11415 | 0.3% | 0.10755 | 0.11299 | 4.8% |
| `rare-drift,rows=2097152,seed=2` | 0.10944 | 0.11675 | 6.3% | 0.10652 | 0.11455 | 7.0% |
| `rare-drift,rows=2097152,seed=3` | 0.10562 | 0.11451 | 7.8% | 0.10147 | 0.11216 | 9.5% |

The first comparison, on `higher-order` with seed 1 and 4 workers, found `dcn` 3.0% worse cold and 1.5% worse warm; it kept 68% and 86% of the gain over `fm`.
