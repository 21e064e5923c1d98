# The dcn worker's speed: 8-bit products with VNNI

On Zen 4 the deep night's workers were the limit, and oneDNN's bfloat16 products took 81% of their gradient. [The integer products](dcn-worker-speed.md) were designed for AVX2, and were no faster there.
Unless stated otherwise, the figures are from a Zen 5 virtual machine of 32 CPUs at a load of 15 to 90.

## The roofline

Billions of multiply-adds per second in register tiles on cached operands, the median of 41 alternating trials. An example needs 2.15M.

| Instruction | Rows x vectors | Rate | us per example |
|---|---|---|---|
| float32 FMA | 6 x 4 | 110 | 19.5 |
| `vdpbf16ps`; `vpdpwssd` | 6 x 4 | 223; 221 | 9.7 |
| `vpdpwssd`; `vpmaddubsw` and `vpaddw`, the former tiles | 16 x 1 | 121; 200 | 13.1 |
| `vpdpbusd` | 6 x 4 | 442 | **4.9** |
| | 4 x 4; 8 x 3; 8 x 2; 16 x 1 | 388; 405; 347; 250 | |

The best trial of each `vpdpbusd` tile was 434 to 471. Narrow tiles lose in the median, probably because the core's other thread competes for the loads.

## Design

A format now names its kernel and the number of values that one instruction adds, so AVX2 and VNNI share the encoders and the tile. With 32-bit sums no norm is bounded, and both operands use the whole 8 bits.
The tile has 4 rows of 64 columns in registers. All three products use 8 bits.

Each line is one change of the gradient's CPU time. The variants alternated in one process, 41 to 101 times; two copies of the same code differed by 0.7%.

| Change | Time | Kept |
|---|---|---|
| The first `vpdpbusd` version, against bfloat16 | -28% | Yes |
| Prefetching the next weights in the inner loop | -2% | Yes |
| Prefetching the product's next panel a part after each block, instead of 64 lines at once | -10% | Yes |
| Both prefetches before each 4 rows instead | +6% | |
| 4 rows in registers instead of 6, 5 and 5, against the roofline's advice | -5% | Yes |
| Totals in registers, so that the product is written once for 256 of the depth | -4% | Yes |
| Layers write to the array that the next pass updates | -1% | Yes |
| The cross layers' states replace each other | -3% | Yes |
| Prefetching embeddings 32 features ahead instead of 16 | -2% | Yes |
| Forward scales for each 64 values instead of 256, for accuracy | +3% | Yes |
| 16 bits forward, with `vpdpwssd` | +19% | |
| Batches of 128 rows, with one scale for them | +7% | |
| The weights' gradients after 512 rows | -2% to +4% | |
| Chunks of 64, 256 or 512 rows; blocks of depth 128 or 320; other prefetch targets | -2% to +2% | |
| Huge pages for all buffers | -2% | |
| The tile split into helper functions: GCC 12 then keeps the sums in memory | +27% | |

**Wrong guess: that one scale for the whole depth matters.** Depths of 64 to 320 differ by 6%. The cache misses on the weights' gradients cost more.

## Results

| us per example, alternating | 0.5.0 | `74b550ce` |
|---|---|---|
| `dcn_speed 16384 4`, five runs | `bfloat16` 18.3 (16.1-19.3); `integer` 17.7 (15.8-21.1) | `integer` 10.0 (9.3-13.0); `bfloat16` 17.8 (16.1-20.0) |
| The same with AVX2 only | 27.6 (24.6-37.2) | 26.7 (25.2-27.5) |
| The worker of `train` on Parquet, with the schedule of 3 billion rows | 20.6, 20.5, 19.9 | 12.5, 12.8, 12.0 |

That commit lacks the finer forward scales. With them, three later runs took 11.8 to 11.9 us, against 18.7 to 19.5 for `bfloat16` in the same processes.
On 88 Zen 4 machines, the median `dcn_speed` fell from 34.6 to 23.3 us with `e99aa6f6`, which has only the changes above the totals in registers. Zen 3 and Intel processors were not measured.

In that worker the tiles take 55% of the time, at about 70% of the peak. The encoders take 11%, the passes between the products 10%, pooling 4%, and the kernel 5%.
Parquet with key indexing, the preconditioner and the coding of rows take 2% to 4% each. None of their functions has over 1.2%, so they were left alone.

## Quality

Real jobs computed every tenth run in all precisions, on the same weights. The table has the errors against float32 in each job's second half, with forward scales for 256 values.

| Input | Logits' RMS error: bfloat16; 8 bits | The log-loss that it implies, 8 bits | Dense gradient's error: bfloat16; 8 bits |
|---|---|---|---|
| `higher_order`, 1M rows | 0.002; 0.008 | +0.001% | 2.6%; 6.2% |
| The same with scales for 64 values | 0.003; 0.007 | +0.001% | 2.6%; 5.3% |
| `higher_order`, 20M rows | 0.004; 0.019 | +0.005% | 2.1%; 5.6% |
| 0.5% clicks | 0.002; 0.007 | +0.0004% | 3.4%; 8.4% |
| `uneven_lengths` | 0.002; 0.009 | +0.001% | 6.2%; 15% |
| 20 heavy-tailed real columns | 0.003; 0.012 | +0.002% | 3.3%; 7.8% |

Held-out log-loss of `integer` against `bfloat16`, with scales for 256 values, one worker and paired seeds:

| Input | Pairs | Mean difference and its standard error | Standard deviation over the seeds: bfloat16; integer |
|---|---|---|---|
| `pairwise`, 1M rows | 8 | -0.04% ± 0.01% | 0.0024; 0.0023 |
| 0.5% clicks | 8 | -0.01% ± 0.04% | 0.0005; 0.0005 |
| 0.1% clicks, where the last printed digit is 0.13% | 5 | +0.05% ± 0.03% | 0.0001; 0.0001 |
| Log-normal row weights, 500,000 rows | 8 | -0.27% ± 0.11% | 0.0012; 0.0006 |
| Heavy-tailed real columns | 8 | -0.03% ± 0.02% | 0.0003; 0.0002 |
| `higher_order`, 1M rows | 37 | +0.15% ± 0.17% | 0.0146; 0.0157 |
| `higher_order`, 10M rows | 2 | +0.05%, 0.00% | |
| `higher_order`, 750M rows on a fleet, against 0.5.0 | 2 | +0.026%, +0.034% | |

**Small `higher_order` jobs cannot resolve 0.05%.** Their pairs differ by -2.0% to +4.4%, and a repetition of the worst gave -1.3%.
The fleet's difference is small but consistent, which is why the forward scales became finer. Their effect on that loss was not measured.

## Not built

- Fusing the passes into the tiles: at most 10%, and the network's formulas would exist twice.
- One more bit for the outputs of ReLUs, which need no sign.
