# Deep models under delay

A PyTorch DeepFM on 786,000 Criteo rows scored 0.473 with one worker and 2.8 with 64. Custom jobs had no
limit on units in flight, and their dense layers took one AdaGrad step for each stale push.

Figures are held-out log-losses of single runs on real clusters whose processes share one busy machine.
`benchmarks/deep_model` produces them. "Delay" is the mean number of commits between a pull and its commit.

## Windows

Servers sum dense gradients and take one Muon step per window. The rule and its constants (3, 5 and
`sqrt(rows) / 5` rounds) come from an earlier simulation, and were not tuned here.

| Closing a window | Verdict |
|---|---|
| Every P commits | Regular, but P1 then needs a second clock for closed windows, and a forced close when the bound blocks. Not built. |
| By a record of its own | More protocol, and another coordinator duty. Not built. |
| At each batch that advances `min_clock` | Chosen. Pulls already wait for it, and the last clock precedes the seal. A straggler merges k windows, whose step is `sqrt(k)` times as long. |

All state is in the rows. A matrix with a zero gradient sum is skipped, so the set of open rows is only a
hint that a restored replica rebuilds. The simulation catches a late close at seed 1, and a lost set at seed 5.

The matrix product is our own, because BLAS kernels sum in an order that depends on the processor.
Builds with `-O0`, SSE2, AVX2 and AVX-512 gave the hash that the unit test pins. With 64-byte generic
vectors AVX2 was five times slower than AVX-512 (10 ms against 2 for 128 x 256), so they have 32 bytes.

## Results

| Criteo, 786,000 rows | Loss |
|---|---|
| Sequential PyTorch, best of four settings | 0.4681 |
| The example with 1, 64 and 256 workers, of which 6 are busy | 0.4696, 0.4699, 0.4700 |
| Windowed Adam, delay 5 | 0.4699 |
| Half of the rows; then a warm start on the rest | 0.4759; 0.4694 |
| Sorted by a category; with `--order shuffle` | 0.4798; 0.4705 |

The order is the one that `lr`'s search chooses. That takes frappe sorted by user from 0.338 to 0.256, but
leaves the sorted Criteo rows at 0.4798.

| 25.6M synthetic rows with labels from a network | Loss |
|---|---|
| Constant; `fm` | 0.5877; 0.4698 |
| Sequential, embedding rates 0.05, 0.1 and 0.2 | 0.4266, 0.4279, 0.4316 |
| Sequential, embedding rate 0.025; 0.05 with a dense rate of 0.001 | 0.4273; 0.4300 |
| Delay 40; ramp 1/4, and the factors' rate for linear weights | 0.4277 |
| Delay 1,643; ramp 1/4 | 0.4297: 0.74% above the best, against a target of 0.5% |
| Delay 1,635; ramp 1/32, the default | 0.4304: 0.89% above. The slower ramp does not help here. |

## Wrong guesses

**The built-in models' ramp would do.** On 39 fields of 5 values, with 6 units in flight, sequential
training scores 0.445. A ramp of 1/4 of the committed units gave 0.460-0.463; 1/16, 0.449; 1/32, which is
the default, 0.448-0.449; and 1/64, 0.446. Other dampings, lower rates and Adam did not help.

**A limit on rows would protect every optimizer.** With 1/250 of the Criteo rows in flight, plain AdaGrad
scored 0.472 as 6 units and 0.562 as 134: its steps do not shrink with the unit. Allowing `sqrt(units) / 4`
units, and no more than the square root of the committed ones, gives 0.477.

**One rate would suit all sparse tables.** The default is now `2.3 / (features * sqrt(dimension))`, at most
0.3, which keeps `0.8 / features` for 8 factors:

| Rate of linear weights, times features | 0.8 | 2.3 | 4 | Best sequential |
|---|---|---|---|---|
| Criteo | 0.4705 | 0.4699 | 0.4708 | 0.4681 |
| frappe | 0.219 | 0.216 | 0.210 | 0.195 |
| ml-tag | 0.241 | 0.247 | 0.257 | 0.255 |
| Synthetic, pairwise | 0.501 | 0.491 | 0.494 | |

The best sequential run on frappe has an embedding rate seven times the default. No search covers a custom
model's rates.

## Rare embeddings in long rows

The example's test had moved to 39 fields of 5 values, where every embedding is frequent. On the generator that it
had before (8 fields of 200 values), 0.2.0 passes: it keeps 93% of the planted gain, and sequential training 95%. The
failure is in long rows, where a rate of `1 / features` is too low for embeddings that few rows update. Single runs, 3 workers:

| Factors | 39 fields of 200 values | Criteo | ml-tag | Synthetic, full cardinalities, another seed |
|---|---|---|---|---|
| Best sequential | 0.4644 | 0.4681 | | |
| 0.2.0: rate 0.021 for 39 features, 0.27 for 3 | 0.4765 | 0.4700 | 0.2778 | 0.5176 |
| Initial deviation 0.002; 0.03 | 0.4842; 0.4868 | | | |
| Windowed Adam for the dense layers | 0.4749 | | | |
| A quarter of the damping | 0.4728 | | | |
| That with rate 0.035 | 0.4691 | 0.4701 | | |
| Rate 0.05 | 0.4681 | 0.4713 | | |
| **`0.75 / sqrt(features * dimension)`**: 0.042, 0.15 | 0.4681 | 0.4707 | 0.2767 | 0.5128 |

The last two columns were run after the formula was fixed. It costs 0.15% on Criteo. Less damping would avoid that,
but was not tested with hundreds of units in flight, where damping is what keeps training stable.
