# Update rules for the deep model under delay

`dcn` must come within 0.2% of its [sequential reference](deep-reference.md) with 1/1,000 of the job in flight. With plain Muon and 250 rounds, [cold starts were up to 4.5% worse](dcn-baseline.md#against-the-reference).
A stale step oscillates in the directions of high curvature, and a rate that is low enough for those leaves the others unlearned. So workers now precondition their gradients. The servers' arithmetic and state are unchanged.
[Centering](deep-rounds.md) came later, and changed the ramp and the rounds.

## The rule

| Part | Choice | Rejected |
|---|---|---|
| Dense gradient | Times `(A + 0.1)^-1`, where `A` is the second moments of the layer's inputs with a mean eigenvalue of 1, in blocks of 128 columns. The servers then take Muon's step. | Multiplying the step too: no gain, and servers would need `A`. |
| Embedding gradient | Times `(S + 0.1)^-1/2`, where `S` is the second moments of the field's gradients, scaled to keep the mean square. It falls linearly to 5% over the job. | An accumulator for each value: even with 8 bits, 8.9 bytes for each parameter instead of 7.4. |
| Moments | Each worker samples 512 rows in at most 16,384. A new worker starts from its first run. | Sharing them, which was not built. |
| Look-ahead | The worker adds the change since its previous pull to the dense weights. | Storing the last step on servers, which changes the stored rows. Only that form was simulated. |
| Rounds | 500 up to 4M rows, and 1,000 from 8M, each with one window | Four windows: see [stability](#rounds-and-stability). |

The other defaults: dense rate 0.7, weight decay 1, initial weights of variance 1 / (3 x inputs); embedding rate 0.25 and initial accumulator 0.03. A cross layer's projection takes steps three times as long as before.

## The product against the reference

Default options, so with 8-bit pulls, 4-bit pushes and 16-bit rows; two servers; synthetic rows; one run for each seed. 2M rows had 4 workers and 20M had 7, of which one was revoked every 4 s.
Ten shared cores ran several jobs at once, so the workers were slow and uneven.

| Case | Excess for seeds 1 to 3, % | Mean | Gain over `fm` kept | Predicted clicks over the reference's |
|---|---|---|---|---|
| `bursts`, 2M, cold | -0.16; -0.37; -0.52 | **-0.34** | 104% | 1.011; 0.980; 1.030 |
| `bursts`, 2M, warm | -0.74; -0.95; -1.29 | **-0.99** | 109% | 1.011; 1.011; 0.989 |
| `higher-order`, 2M, cold | +1.07; -0.70; -0.92 | **-0.16** | 101% | 0.993; 1.009; 1.008 |
| `higher-order`, 2M, warm | +0.15; +0.01; -0.76 | **-0.20** | 102% | 0.996; 1.000; 1.004 |
| `higher-order`, 20M, cold | -0.07; -0.15; -0.76 | **-0.32** | 102% | 1.001; 0.994; 1.003 |
| `rare-drift`, 2M, cold | -0.45; +1.52; -1.74 | **-0.21** | 104% | 0.992; 1.019; 0.995 |
| `rare-drift`, 2M, warm | -1.08; -1.30; -1.47 | **-1.28** | 117% | 1.027; 1.002; 0.996 |

Seeds differ by more than the target, because a run finds each term of three fields at a random time or never, and the strongest term is probably worth 7% of the loss.
A job took about 75 us of CPU time for each row at 20M rows, and 105 at 2M, in all processes, with restarts and scoring.
The defaults were chosen on `higher-order` with seed 1 only. **Not run:** more than 20M rows, warm starts above 2M, real data, and hundreds of workers.
With `integer` products, seeds 2 and 3 of `higher-order` at 2M rows had -0.61% and -0.97%.

**At the limit on rows in flight.** Seed 1 at 20M rows, with 20 workers and a revocation every second, had -1.29%. With both rates doubled it had -1.22%; in that run, the rate times the median time
from pull to commit was 19,200 rows, or 1/1,090 of the job. Seed 2 at 2M rows had +0.05% with both rates doubled.

## Simulations

`python -m benchmarks.quality.deep.simulate` applies each window's gradients one round after it computes them. It has no ramp and no unequal delays. The figures come from a faster program for the same rule, which is not
in the repository; it applies each push's embedding step separately. Each is one cold start of `higher-order` with seed 1, as the excess log-loss in percent. Differences below 0.3 may be chance.

### Each change by itself

8M rows, 500 rounds of two windows; the reference has the rates of 2M rows. The first base has both preconditioners with whole matrices, look-ahead, and zero initial values for keys that the first 2,048 rows lack.

| Change | Excess |
|---|---|
| No preconditioning | 3.3 |
| Only the dense gradient's | 1.8 |
| Both: the first base | 1.1 |
| No look-ahead | 1.6 |
| `A^-1/2` before Muon's step and after it | 1.4 |
| That with whole layers and an accumulator for each value, the best rule of [the first search](#the-first-search) | 1.9 |
| 4-bit pushes, 8-bit dense pulls and bfloat16 rows | 1.4 |
| Longer steps of the cross layers' projections | **0.7** |
| That with blocks of 128, and scaling gradients instead of the rate: the second base | 0.5 |
| Second base with random initial values for all keys, as in the product | 0.5 |
| Second base with a ridge of 0.01 and equal scales for all fields | 0.5 |
| Second base with momentum 0.96 | 1.5 |
| Second base with 1,000 rounds of one window | **0.3** |

### Rounds and stability

20M rows, with the product's defaults except for a damping of 32. The reference finds more terms here than at 8M, and so delay costs more.

| Change | Excess |
|---|---|
| None: 1,000 rounds | **-1.1** |
| 500 rounds | **4.3** |
| Twice the dense rate | 0.3 |
| That with momentum 0.75 and weight decay 3 | 4.1 |
| Twice the dense rate, with 500 rounds of four windows | Diverged to the constant |
| Twice the dense rate, with the outputs' gradients whitened too and other scales for the layers | Diverged to the constant |
| Damping 10 | 4.0 |
| Twice the embedding rate, with an initial accumulator of 0.1 and damping 8 | 0.3 |

A step's length is proportional to the square root of its window, so four windows move twice as far in a round as one, and their momentum is a quarter as long. With one window, neither doubled rate diverged.

**An attempt to emulate a far larger job** divided the labels' noise by 8 on 4M rows, and multiplied the damping by 64. The log-loss was 0.403 at 1,000 rounds, and 0.398 and 0.413 with twice and half the dense rate.
At 500 rounds it was 0.416, 0.420 with twice the rate, and 0.414 with four windows. A quarter of the damping gave 0.394. Nothing diverged. But the noise of sampling the rows remains and inflates the accumulators,
so this overstates the damping, and has no reference. It suggests that a very large job is limited by its rounds, and may gain from a higher rate.

### Other labels

A generator of trees and a random network, with rare clicks and drift, was written outside this repository without knowledge of the rule. On 4M rows, the defaults were 0.17% above the best of three settings of the reference.
Half the dense rate gave -0.06%, and no whitening of the embeddings' gradients -0.18%. So that whitening costs something where there is little to find.

### Wrong guesses

- **Tuning on 2M rows.** 26 simulated settings all missed the strongest term, and were 6% to 12% worse. The product, with its ramp and shorter delays, finds it. Settings rank only from about 8M rows.
- **A lower rate for small jobs,** which plain Muon needed. On 10,000 rows with linear labels, 0.35 gave 0.554 and 0.7 gave 0.538; on 100,000 rows, 0.501 and 0.503. The rate is now constant. The former rule had 0.535 and 0.500, so such jobs lose 0.5%.

## The first search

These simulations, at commit `abe5ed8d`, used 2M rows and four windows in a round. They whitened Muon's step on the servers.

### A reduced network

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

### The full network

The reduced network finds few of the terms, so it understates the cost of delay. `fm` is at 9.5%.

| Rule | 512 rounds | 1,024 |
|---|---|---|
| Windowed Adam, rate 1.5, weight decay 0.3, no look-ahead | Diverged to the constant | |
| The first base with weight decay 0.3 | 7.7 | |
| That with whitening | 2.8 | |
| The second base | 3.9 | |
| That with look-ahead, a dense rate of 0.7 and an embedding rate of 0.5 | **1.6** | **0.9** |
