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
