# The rule of `dcn` for PyTorch models, `lr` and `fm`

A custom DeepFM was [0.9% above sequential training](bugs/known-K20-deep-models-under-delay.md) under a long delay. [The rule of `dcn`](deep-update-rule.md) has five parts that run on the worker.
`spotps.torch.Dense` now has one of them: it multiplies a linear layer's gradient by the inverse moments of its inputs.

## Each part by itself

A single-process emulation of `examples/deepfm.py` with the defaults of custom jobs, at the full limit on rows in flight. It is not in the repository. Without changes it gives 0.4305 where a cluster had 0.4304.
Held-out log-losses of single runs:

| Change | 25.6M rows of a network | 4M, `pairwise,higher_order` | frappe | Criteo |
|---|---|---|---|---|
| None | 0.4305 | 0.4951 | 0.242 | 0.4710 |
| The inputs' inverse moments | 0.4277 | 0.4586 | 0.213 | 0.4708 |
| **That, except in the output layer** | **0.4279** | **0.4592** | **0.208** | **0.4709** |
| Moments estimated from earlier gradients, which needs no hooks | 0.4295 | 0.4694 | 0.232 | 0.4710 |
| Look-ahead | 0.4306 | 0.4961 | 0.241 | 0.4711 |
| Embedding gradients that fall to 5% | 0.4282 | 0.4990 | 0.253 | 0.4704 |
| Centered embedding gradients | 0.4293 | 0.4604 | 0.225 | 0.4710 |
| Whitened embedding gradients | 0.4296 | 0.4715 | 0.181 | 0.4716 |
| All five | 0.4260 | 0.4624 | 0.200 | 0.4704 |
| All but whitening, with a ramp of 1/2 instead of 1/32 | 0.4257 | 0.4653 | 0.233 | 0.4706 |

Sequential training has 0.4266 on the first input, so the target is 0.4287. On 600,000 rows of three generators without terms for the layers to find, the chosen change costs 0.03% to 0.16%.
On a cluster, with 46 units of about 512 rows held in flight and a mean delay of 31, the first input had 0.4270. It had 0.4278 before, with a delay of 26.

## Why only this part

- A program can read and change an embedding's `grad`, and what it holds is pushed. Centering and whitening act on rows and fields before the sums for each key, so they would have to replace that gradient.
- Without centering, neither the shorter ramp nor the fewer rounds of `dcn` are [safe](deep-rounds.md). So custom jobs keep their schedule and their rates.
- The hooks exist only in the units that are sampled, so a saved or traced module has none. Under `torch.compile`, each new hook would compile the layer again, so such a layer is not preconditioned.

**Wrong guess: that every layer gains.** An existing test has one output directly on 312 small embedding values, and its loss rose from 0.519 to 0.534. The bias is nearly all of those inputs' moments,
so it probably learned too slowly. Layers with fewer than 8 outputs now push their plain gradient. Only 1 output and 32 or more were measured.

## `lr` and `fm`

These already have centering, as [the amplified intercept](amplified-pass.md), and their misses are on jobs that have little or no delay. That leaves the falling rate.
In `simulate_delay`, gradients were scaled linearly over the job, after the usual search. The inputs are those of [K18](bugs/known-K18-misses-on-other-data.md) and [K17](bugs/known-K17-fm-misses-its-targets.md):

| Final scale | `lr`, eight seeds: gain kept, % | Predicted clicks over the reference's | `fm`, six seeds: gain kept, % |
|---|---|---|---|
| **1** | 96.7 to 109.9 | 0.88 to 1.03 | 95.9 to 102.2 |
| 0.5 | 93.8 to 101.7 | 0.94 to 1.02 | 91.8 to 99.0 |
| 0.05 | 62 to 88 | 0.92 to 1.17 | 66 to 81 |

On a drifting log, the newest rows matter most, so this was not kept. It suggests that `dcn`, and its reference, would gain on such logs from rates that do not fall to almost 0. That is untried.

**Centering and whitening do not help either.** They were tried in a copy of the sequential reference, since the misses have no delay. Centering subtracts 0.9 of a moving mean over 512 rows: of the residual for `lr`, and of the
factors' gradient for `fm`. Whitening uses one matrix for all fields. Each cell is the share of the unchanged reference's gain that is kept, in percent, at the best of five rates (`fm`: three); one run for each seed.

| Input | Centering | Over 8,192 rows | Whitening |
|---|---|---|---|
| `lr`, `click_farm`, 800,000 rows, eight seeds | 91 to 106, mean 98.0 | 95 to 106, mean 99.3 | |
| `fm`, that with pairs, 1.5M rows, three seeds | 89 to 95 | | 95 to 100 |
| `fm`, `interactions` with 3% clicks, 1.5M rows, three seeds | 101 to 103 | | 99 to 102 |

Centering also moves `lr`'s predicted clicks to between 0.86 and 1.20 of the reference's, probably because the intercept then follows the drift almost alone. So both models keep their rule and their speed.
