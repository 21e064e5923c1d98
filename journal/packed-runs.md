# Packed runs, and what bounds the main job

## Problem

At `3fa9c10`, `benchmarks/main_job` was 1.9 times as fast as 0.2.0 with `lr` and 1.7 times with `fm`. The targets are 2.5 times
at 900 ns of CPU time per row, and 2 times. **Both are still missed**; [benchmarks.md](../docs/benchmarks.md#on-one-machine)
has the figures.

Traces showed that `lr` is bound by CPU time, except for about 0.15 s at the end of the taper. Its workers held 5.2 GB, whose first
touch took a fifth of all CPU time on a host that takes back free pages. Two loops of the preparation were vectorized only for AVX-512,
and the idle machine, a Zen 3, has only AVX2.

## Design

- A frequent key's 16-bit ID is its index in the local model, so a prepared run keeps the IDs, and 4 more bytes for each
  rare feature. The pass unpacks 32 rows at a time.
- Features keep their order, so a push has the same bytes with any dictionary. Separate lists of frequent and rare features
  would have changed the order of each sum.
- A singleton's feature points at a null key, whose infinite accumulator makes its steps 0.
- A rare key's hash goes straight to one of about 1,000 partitions, and its number replaces it there. That takes 8 bytes
  instead of 28, hashes the key once, and leaves no scattered store for each occurrence.

## Each change by itself

`worker_stages` on the main job's text, in ns per row, with runs of 200,000 rows for `lr` and 28,000 for `fm`. The machine, a shared
Zen 5, changed speed by a factor of 2, so the versions in a row ran at once on one core under `perf`. Rows are not comparable with each
other. All but the second have AVX-512 turned off. A single figure is one run.

| Change | Measured | Before | After |
|---|---|---|---|
| Packed runs and streamed partitions, with the vectorized amplification | All `lr` stages | 759 | 632 |
| The same with AVX-512, before that amplification | All `lr` stages | 521 | 487 |
| Prefetches inside the update loop instead of 117 at once; fewer vector operations | `fm` pass | 907 | 739 |
| The same prefetching | `lr` pass | 237 | 221 |
| A dictionary hash in 32-bit lanes | Lookup and counting | 77 | 62 |
| Counting IDs at the run's end, when the counters stay in the cache | Counting | 22, 49, 21 | 14, 18, 14 |
| Prefetching 192 slots ahead, not 64, and the singletons' rows | Numbering | 50 | 28 |
| A table of 16-bit separator positions | Parsing | 161 | 152 |
| All of these | All `lr` stages | 733, 572, 565 | 553, 421, 441 |
| | All `fm` stages | 992, 971, 967 | 856, 862, 848 |

With AVX-512, all `lr` stages fell from 613, 468 and 491 to 535, 420 and 441, and no preparation code is specific to it now.

| Change | Effect |
|---|---|
| Packed runs | The workers' memory fell from 5.2 to 4.3 GB. |
| Arrays sized from the run's estimate, without huge-page alignment or spare runs | 2.3 to 3.3 GB. Alignment and growth had left half of the heap in holes. |
| etcd with `GOMAXPROCS=2 GOGC=400`, for `train` only | 1.76 CPU seconds for 150 sequential commits, instead of 2.11 |
| Idle threads of a worker share an attempt's decoding and encoding | Not timed by itself. With the faster pass, an `fm` attempt computes for 23 ms on Zen 3, instead of 26. |

The whole job gained less than these suggest. On 16 idle Zen 3 cores, `3fa9c10` took 2.30 to 2.67 s and 28.5 to 34.1 CPU seconds
in untraced runs after the first, and packed runs, alternating with it, 2.14 to 2.42 s and 25.6 to 29.1. On two more such machines, the later
changes gave 2.04 to 2.33 s and 2.18 to 2.51 s, so **their gain is not visible there**. They were tuned on Zen 5, whose L2 cache is
twice as large, and no Zen 3 machine was available for a profile.

## What lost

| Attempt | Result |
|---|---|
| Removing singletons while unpacking | 61 ns against 23 with null keys, which give the `fm` pass 9% more features |
| A dictionary of 8,192 keys; one with twice the slots | 492 ns against 474; 504 against 493 |
| A key's states, factors and displacements in one record | The `fm` pass took 6% to 10% longer. |
| One 512-bit update of both states (`74376f9`) | 3% of the `fm` pass, which does not pay for a second path |
| Prefetching one row ahead for `fm`, or two for `lr` | The pass took 11% to 44% longer. More than two and four gained nothing. |
| Reads of 32 KiB | No change |
| Four assignments for each worker instead of six | 10% less memory; 2.16 s against 2.20, within the noise |
| At least 6 or 16 runs in flight instead of 8; input threads at nice 15; half the server threads; commit groups of a half and 25 ms | Within the noise of 6%, in three to six runs each |

Link-time optimization was not tried, since the time is in leaf loops. Highway [remains rejected](input-speed.md).

## `fm`

The limit admits about four runs of 30,000 rows. An attempt waits 1.5 ms to start, pulls for 6 ms, computes for 23 and pushes for
19, and the rate is about four runs in that time. Half of the cores are idle. Shorter runs would add attempts, but each costs quality.
Held-out log-loss on `interactions`, seed 201, with 8 workers, where the base rate has 0.5623:

| Units in a run | 10M rows | 25M rows |
|---|---|---|
| 8 (kept) | 0.47261, 0.47237 | 0.46130, 0.46118 |
| 7 | 0.47375, 0.47350 | 0.46197, 0.46214 |
| 5 | 0.47435, 0.47447 | 0.46196, 0.46157 |

One more run thus loses about 1% of the model's gain, and the quality suite allows 2% in all. Twice the rate of 0.2.0 needs attempts of about
35 ms. The candidates, none built, are 4-bit gradients for singletons (23% of a push), a pull of the singletons before the grant,
and a pass on two threads that merge their frequent keys.

## Roofline

`lr` on the idle Zen 3 machine, in ns per row, from one run of 2.31 s. The workers' instructions are counted from the loops.

| Part | Measured | Bound |
|---|---|---|
| Workers, user | 570 | About 3,000 instructions: parsing 600, dictionary 400, sorting 900, the pass 950, encoding 200. That is 310 ns at 3 per cycle and 3.2 GHz, and about twice as much if two threads share a core. |
| Workers, kernel | 65 | 30, to copy 273 bytes from the page cache |
| Servers | 275 | See [ordered-table.md](ordered-table.md) |
| etcd and coordinators | 80 | 200 commits at about 10 ms of CPU time each; over half are in the taper |
| Planning and the gate | 35 | |

The prototype's 447 ns for workers and 305 for servers came from another machine, and it had no etcd. On the shared Zen 5 machine the whole
job takes 23.2 CPU seconds at best, or 930 ns per row, of which the workers have 530 and the servers 230. The next step is a profile on
Zen 3, and then a filter that removes repeated rare keys before the sort: they are two thirds of its input.
