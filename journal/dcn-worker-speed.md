# The dcn worker's speed: integer products

10M examples/s on 800 cores leave about 60 us for each. On 32 AMD EPYC cores, [the baseline](dcn-baseline.md) took 105 us, and bfloat16 had gained nothing there.
Those cores are Zen 3: AVX2 without VNNI. An example needs 2.15M multiply-adds, a third each for the outputs, the inputs' gradients and the weights' gradients.

## The roofline

Billions of multiply-adds per second on each virtual CPU of an idle Zen 3 machine at 3.2 GHz, median of three runs of 0.3 s. The first five rows are register tiles on cached operands.
The libraries multiplied the network's shapes with 256 rows. All rates fall with 32 threads, as they would if virtual CPUs share cores.

| | 1 thread | 32 threads | us per example, 32 threads |
|---|---|---|---|
| float32 FMA | 48 | 32 | 68 |
| 16 bits: `vpmaddwd`, `vpaddd` | 76 | 53 | 40 |
| 8 bits, 32-bit sums: `vpmaddubsw`, `vpmaddwd`, `vpaddd` | 97 | 78 | 28 |
| 8 bits, saturating 16-bit sums | 116 | 83 | 26 |
| 8 bits, wrapping 16-bit sums: `vpmaddubsw`, `vpaddw` | 157 | 105 | 20 |
| oneDNN 2.6, `sgemm` | 42 | 21 | 101 |
| BLIS 0.9 | 40 | 27 | 79 |
| OpenBLAS 0.3.21 | 40 | 30 | 71 |

So **no float32 library can reach 60 us there**. OpenBLAS would have gained 30%. Tiles of 6 x 2, 4 x 2, 5 x 2 and 2 x 4 vectors differed by less than the noise.
Debian's oneDNN has no 16-bit integer products, and its Highway 1.0.3 has no `vpmaddubsw`, so the kernels are our own. libxsmm was not tried.

## Design

| Problem | Choice |
|---|---|
| Sums of 16 bits overflow | Each vector of 64 values is scaled to a Euclidean norm of at most 181. By the Cauchy-Schwarz inequality every dot product then fits, and wrapping on the way is harmless. |
| One operand must be unsigned | It gets an offset of 128. The sums start at minus 128 times the other's sum, which costs nothing. |
| One click's gradient is hundreds of times that of the other 63 rows, which would round to 0 | The weights' gradients round the output gradients stochastically. |
| A virtual CPU has 2 MB of L3 or less | Batches have 64 rows. The factors of the weights' gradients wait in 8 bits, and the 2.9 MB of sums are visited once for 256 rows. |
| Pairs along the depth need shuffles | Value `i` is paired with `i + n / 2`, so encoding is plain loops that the compiler vectorizes. |

## Which products get 8 bits

Commit `215fdd85` has all three variants. Times are `dcn_speed`'s medians with AVX2 only, on a loaded Xeon. Errors are those of the embeddings' gradient against float32,
on the unit test's two larger networks.

| Forward, backward | us per example | Relative error |
|---|---|---|
| float32, oneDNN | 89 | |
| bfloat16, oneDNN | With AMX: 17 | 0.9% to 6.6% |
| 16 bits, 16 bits | 76 | 0.01% |
| **16 bits, 8 bits** | 55 | 1.8% to 2.5% |
| 8 bits, 8 bits | 47 | 8.6% to 13% |

I expected 8 bits in the backward pass to be far worse than bfloat16. They are no worse: an error in the forward pass switches ReLUs, and that dominates.
With AVX-512 and VNNI the chosen variant takes 35 us, against 51 in float32.

I also feared that Muon would amplify the white rounding noise. Held-out log-loss on 1M rows shows nothing beyond the variation between runs:

| Rows | Precision | Seed 1 | 2 | 3 |
|---|---|---|---|---|
| `interactions` | float32 | 0.48445 | 0.48833 | 0.49184 |
| | bfloat16 | 0.48680 | 0.48826 | 0.49152 |
| | integer | 0.48409 | 0.48845 | 0.49214 |
| `pairwise`, 1% clicks | float32 | 0.05420 | 0.05302 | 0.05538 |
| | integer | 0.05411 | 0.05299 | 0.05542 |

These runs precede [the preconditioner](deep-update-rule.md).

## On Zen 3

`dcn_speed` on one thread of the idle machine: the float32 products alone take 49.3 us, the float32 gradient 54.4, and the integer one 30.6.
The tiles' rates would allow 18.6. With 8 processes of 4 threads and runs of 7,680 rows, float32 takes 87 us. Each row below changes one setting; three rounds.

| Integer gradient | us per example |
|---|---|
| As chosen | 53.7-56.0 |
| Batches of 128 rows | 57.9-59.7 |
| The weights' gradients after 128 rows; after 512 | 58.5-60.9; 53.9-57.9 |
| No prefetch of the product's next panel | 55.9-60.0 |
| Chunks of 64 rows; of depth 768 | 53.2-55.8; 54.3-56.9 |
| 8 bits in the forward pass too | 44.0-47.5 |

The baseline's job of 20M rows with 6 workers then ran at 338,000 examples/s with 75 us of CPU time in all processes, 62 of them in the workers, and a log-loss of 0.4283.
That is one run, with runs of only 3,000 rows, and it includes smaller wire formats. The baseline had 247,000 and 105 us on another day.
With 8 workers, the tiles took 52% of the busy time, the blocks' encoding 12%, and the passes between the products 7%.

GCC had reduced and peeled the encoding's loops with scalar code. Explicit vectors lowered its share of the gradient from 11.1% to 8.2% on the Xeon.

## Waiting

In that job an attempt spent 1 ms on sorting its keys, 8 on the pull, 82 computing or waiting for the cores, and 26 on the push and commit.
The rate is the rows in flight over that sum. Coding the rows was the largest serial part, about 0.5% of the CPU time, and now uses all cores; its gain was not timed by itself.

A worker's next run was granted 80 ms before its current one ended, so after a short pull it aged in a queue, and after a long one the cores would idle.
The lead became the mean pull plus two ticks, [until a fleet refuted that](deep-night.md#grants-and-run-lengths). A job of 120M rows gives each of 8 four-thread workers 15,000 rows in flight, as 3 billion rows do with 200.
It ran on the 32 Zen 3 CPUs with its servers, and was measured for 15 s after its ramp, in three alternating rounds. Runs had 7,200 rows.

| Lead | Thousand examples/s | Pull to commit, ms: p50 | p99 | Workers' us per example |
|---|---|---|---|---|
| 80 ms | 372, 378, 399 | 264, 265, 247 | 445, 456, 427 | 61, 62, 60 |
| **The pull's time** | 369, 413, 417 | 246, 218, 216 | 437, 377, 386 | 63, 58, 58 |

That is 69% to 71% of the rate of `dcn_speed` on all 32 CPUs in the same rounds; the workers kept 23 to 24 busy, and the servers 2. **75% is not reached.**
An attempt still takes 180 ms from its pull's end to its push, for about 100 ms of computation. On a loaded machine the two leads could not be told apart, and slow pulls were not measured.

## Peers

TensorFlow's best batches were 4,096 and 8,192 rows, of 2,048 to 16,384; PyTorch's were 1,024 and 2,048, of 512 to 2,048.
These are thousands of examples per CPU-second, in all processes, on 4 cores of the loaded Xeon, with `train --model dcn --workers 1`. [benchmarks.md](../docs/benchmarks.md#the-deep-model) has later results.

| Job | spotps | TensorFlow 2.19 `ParameterServerStrategy` | PyTorch 2 Hogwild |
|---|---|---|---|
| AMX, 4M rows, five epochs; two runs between three of each peer | 32, 31 | 14, 15, 17 | 18, 20, 23 |
| AMX, 4M rows; two rounds at a lighter load | 29, 26 | 23, 19 | 33, 26 |
| AVX2, 4M rows; one round | 12 | 9.7 | 10 |

They depend on the job's size, since a small job needs short runs for its quality, and on the machine's load: TensorFlow varied from 13,600 to 23,000 examples per CPU-second.

## Start and end

A job on 10,000 rows took 0.3 s to plan, 0.4 s to start its cluster, 3.3 s to train and 0.1 s to export; on 20M rows, all but the training took 1.7 s.
Most of that is `--validation`, which the submitter scores in float32 at 20 to 25 us of CPU time for each row. Millions of rows should be scored by the workers.

## Not built

- Skipping the zeros of ReLUs. Half of a third of the products have them, but a pair is zero only a quarter of the time.
- AMX kernels of our own. oneDNN repacks its operands in each call, and takes 8 to 16 us where the peak allows 1.7.
- Fusing the passes between the products into the tiles: at most 7%.
