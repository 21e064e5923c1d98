# 400M keys: rate and held pulls

## Problem

At `1e4cb81` a table of 400M keys ran at 56% of a 15M-key table's rate with uniform keys, and held pulls for
61 and 56 ms; the targets are 70% and 50 ms. [server-speed.md](server-speed.md) has the earlier runs. Unless
marked idle, figures are from 16 cores of a Zen 5 virtual machine whose other cores and disk were in use.

## Roofline

The time of a random cache line in one process, with huge pages requested, in ns:

| Memory | Plain loads | Prefetch distance 32 | 64 | 128 | 64, with 8 dependent multiplications per line |
|---|---|---|---|---|---|
| 200 MiB, a server's share of 15M keys | 10.4 | 7.8 | 5.4 | 4.7 | 8.9 |
| 1,400 MiB | 11.6 | 9.0 | 7.1 | 6.8 | 11.5 |
| 5,600 MiB, its share of 400M keys | 23.5 | 23.7 | 23.8 | 23.8 | 41.2 |

At full size no prefetching helps, which suggests nested page walks rather than cache misses; we did not
confirm that with counters. A key is touched three times, so uniform keys cost 57 ns more, on top of about
260 ns of the 16 cores' time. That alone limits the share to about 82%.

## What held the pulls

We logged each task of the event loop above 14 ms with its CPU time, page faults and context switches, in a
job of 250M keys at `fc672c7`. All 324 probes above 28 ms came while keys were being inserted, and none
during the checkpoints. A typical task of 27 ms had 6 ms of CPU time and no page fault: its threads waited
for cores, which they share with the threads that touch new pages.

Wrong guess: that the reserve of touched memory ran out. No slow task started with less than 11 of its 16 slabs.

Inserting 120M keys, one run each unless several figures are given:

| Change | p99, ms | Longest, ms | M keys/s |
|---|---|---|---|
| None | 34, 24 | 51, 38 | 24, 35 |
| Touching pages at nice 19 | 24 | 31 | 33 |
| Two touching threads instead of four; one | 25; 25 | 40; 43 | 33; 33 |
| An apply quantum of 256 KiB instead of 1 MiB | 17 | 28 | 30 |
| None, alternating with the next row | 31, 28, 28 | 47, 35, 41 | 25, 32, 31 |
| An insertion counts as 32 more bytes of the quantum (`ad9dd08`, kept) | 17, 18, 18 | 30, 33, 32 | 30, 29, 28 |

The small quantum made `benchmarks/main_job` 3 to 18% slower, so only growth shrinks it. That costs up to
10% while every key is new.

## Checkpoints

| Change | Gain |
|---|---|
| A faster scan | From 7.8 to 5.0 ns per row: [row-table.md](row-table.md) |
| A snapshot's bitmap comes from touched memory, and updates prefetch it | Not measured by itself. Starting four checkpoints allocated 14 MB on the event loop, up to 50 ms at the first-touch rate. |
| The chunks of concurrent checkpoints are scanned in parallel | Not measured by itself. The scan was 14% of the event loop in `benchmarks/pull_push`. |
| Two checkpoints at a time instead of four | Unclear, not adopted. 200M uniform keys: 47 and 48M keys/s against 39 and 48. 15M keys: 59 against 63. |

## The benchmark

Phases of 300 clocks were shorter than the large table's checkpoint cycle of 1,067, so they included either
no full-size checkpoint or, with a short interval, several times their share. Phases are now 1,100 clocks,
and the benchmark prints the checkpoint bytes of each. Its figures are therefore not comparable with the
earlier ones.

## Results

Local runs of 200M keys had reached 62 to 90% of the small table's rate, and we expected about 75% at full
size. That was wrong. M keys/s for 15M and 400M keys; every run was exact, with at most 30.4 bytes per key:

| Run | Zipf | Share | Uniform | Share | Longest pull, ms |
|---|---|---|---|---|---|
| `b345d6a`, idle machine without AVX-512 | 64.7, 28.3 | 44% | 52.2, 24.3 | 47% | 23, 43 |
| The same; the host withheld 25 CPU seconds | 61.2, 26.1 | 43% | 47.7, 20.2 | 42% | 29, 54 |
| The same | 66.7, 26.6 | 40% | 57.0, 28.1 | 49% | 25, 48 |
| `f2d9c4a`, with a WAL limit of 512 MiB, idle Zen 3 | 75.7, 24.0 | 32% | 62.2, 26.5 | 43% | 25, 49 |
| The same | 75.3, 28.0 | 37% | 61.8, 20.9 | 34% | 20, 62 |
| The same | 68.1, 23.2 | 34% | 58.8, 26.0 | 44% | 20, 41 |
| `e9caff1`, Zen 5, on tmpfs and so without durability | 74.3, 38.5 | 52% | 63.0, 46.7 | 74% | 23, 44 |

On disk the large job's median probe took 1.4 to 2.7 ms, against 5.6 on tmpfs, so its servers were often idle.
`benchmarks/disk_limit` on the Zen 5 machine overwrote 2 GiB at 3.0 and 3.3 GB/s, but 36 GiB at 1.2. The small
job cycles through 3 GB of files and the large one through 50, at 30 bytes per key. On tmpfs the Zipf phase
pays for the first touch of those files' pages, so only its uniform phase shows the rate without the disk.

What is left is to write fewer bytes. Checkpoints are 10 of the 30; a WAL limit of four times the rows would
save 5, and double the disk space and the restart time. Keys are 16 of the WAL's 20, and do not compress.

## An hour with narrow rows

`scarce_resources --bfloat16 --rows 18000000 --keys-per-unit 25000 --disk-mib 4400 --clocks 14000 --seconds 3600` at `788dc84c`: 1.15 billion parameters on four servers with disks of `2R + 2 GiB`,
which was all the space we had. It is one run, on 2 cores of an overloaded machine. Six times, a table of 300,000 rows ran beside it on the same cores and disk.

| | Large table | Small table |
|---|---|---|
| M keys/s in each overlap | 0.60, 0.45, 0.60, 0.52, 0.48, 0.24 | 0.61, 0.48, 0.61, 0.56, 0.54, 0.25 |
| Servers' CPU time for a key there, ns | 985, 1,079, 992, 1,084, 1,160, 1,654 | 750, 813, 719, 838, 861, 1,052 |
| Disk bytes for each pushed byte | 3.41 to 3.45 in each 10 minutes | 2.6 |

The hour averaged 0.78M keys/s and wrote over 3,700 bases, without an eviction, beside a snapshot every 10 minutes. All 18M rows were exact; 5% of them had reached the limit of 256, above which 16-bit sums are not checked. It wrote no delta, because most rows change in each cycle. The two jobs slowed each other, so their rates
(89% to 99%) flatter the large one; by the servers' CPU time it has 64% to 77% of the small one's rate, 75% in the median.

**Where the disk is the limit, the target of 70% is missed.** On 24 idle cores and one disk, [5 billion parameters](transfer-rates.md#pacing-the-checkpoints-of-new-replicas) ran at a median of 1.2M keys/s (0.8 to 2.3)
in twelve intervals of 15 s, and the small table at 4.6M (4.5 to 5.4): about 26%. A key took 1.2 to 1.8 us of the servers' CPU time against 0.93 to 1.0, so they were mostly idle.
The small job wrote 1.5 GB/s into 3 GB of files, and the large one about 0.55 GB/s into 50 GB, as [measured before](#results). Even on equally fast disks, 3.4 bytes against 2.6 allow only 76%.
