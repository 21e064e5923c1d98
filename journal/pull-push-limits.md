# What limits pulls and pushes in 0.5.0

Data is synthetic. "Idle" is a 32-core EPYC virtual machine with AVX2. "Loaded" is four cores of a Zen 4 with a load average of 90 to 300 on 32 cores,
where only variants that run at the same time compare. [benchmarks.md](../docs/benchmarks.md#on-one-machine) has the resulting figures.

## `lr` and `fm`

**The target, no slower than 0.4.0, is met.** The [earlier differences](bugs/small-lr-job-is-slower.md) of 3% and 5% did not repeat. Idle, alternating, before any change (`788dc84c`):

| Median s from start to exit; CPU s | 0.4.0 | `788dc84c` |
|---|---|---|
| 10M rows, 20 runs | 1.71; 16.5 | 1.67; 16.4 |
| 25M rows, 15 runs | 2.73; 32.4 | 2.72; 32.8 |

The host's speed drifts by more than that within a minute. Five profiles of each version on 25M rows show what is new, about 1% in all:

| CPU ms | 0.4.0 | `788dc84c` | Change |
|---|---|---|---|
| Progressive figures | 0 | About 150 | None. Fewer rows would make the recent AUC noisy. |
| The sorter's search for inversions | 151 | 240 | Unrolled. Its source had not changed, so we suspect the loop's alignment. |
| The export's check for infinities | About 20 | 45 | One call for a chunk, with a constant length for `lr` |

The two changes are too small to time by themselves. Afterwards `main_job` took 2.50 s in both versions, with 30.0 and 30.2 CPU s (nine runs each), and `fm` 11.7 s in both (three).

## The tail inside a server

A run of the deep night waited 98 ms for its pull and 118 ms for its stage, each from the slowest of 24 servers, of which the median answered in 15.
The time inside a server follows the CPU time that its host takes, not its own work or its disk. Means over the server-seconds of one night:

| Stolen cores, of 4 | Seconds | Our cores | Disk busy | Pull: mean, p90, ms | Stage: mean, p90 |
|---|---|---|---|---|---|
| Under 0.1 | 31% | 1.45 | 19% | 3.0, 8.6 | 1.8, 3.8 |
| 0.2 to 0.4 | 18% | 1.53 | 25% | 4.6, 13.7 | 3.0, 6.8 |
| Over 1.2 | 12% | 1.26 | 40% | 16.7, 49.0 | 15.8, 35.5 |

**Bound.** With each server's own time subtracted, the slowest pull would still take 69 ms and the slowest stage 92. So a server without any wait would save 55 of a run's 446 ms.

Two changes alternated with the old code every 3 s inside the servers of another night. Means over 23 servers:

| ms inside a server | Before: mean, p90, p99 | After | Servers with a lower p90 |
|---|---|---|---|
| **A read runs between two commits of a pass** (kept) | 5.8, 16.0, 74 | 4.6, 12.2, 62 | 23 |
| A second stream of the WAL when a write takes three times the mean (`ce3fb418`, removed) | p90 8.1, p99 26 | 8.0, 26 | 13 |

With both, a run took 405 ms instead of 418, which is near the noise. We had guessed that a late write has lost its CPU and that a write on another thread would pass it.

A read still sees each slice whole. Yielding inside a sweep would have been finer, but shows a commit in part of a shard. A job with windows therefore no longer shares sweeps
among large commits. That costs nothing measurable: 3.02, 2.98 and 3.46 us for an example before, and 2.96, 3.05 and 3.46 after, loaded.

What remains:

- **The thread that holds a replica is preempted.** Passes of over 4 ms mostly took 13 ms for 4 ms of CPU time, with 9 preemptions, and almost no page faults. Checkpoints explain 2% of the wait.
  Only reads that need no exclusive access would avoid that, and those need versions of rows.
- **A pull needs the worker's last commit,** by P1. Within 30 ms of an acknowledgement, the slowest server took 55 to 76 ms instead of 39.

## CPU time for each key

In the loaded replay, the index's lookups take 12% of a server's samples, waiting for rows 9%, decoding and arithmetic 15%, TLS 8%, and the WAL's two system calls 9%.
We tried to overlap the misses with the arithmetic. `server_stages` with 20M rows of 16 float16 values and slices of 650 skewed keys; variants alternate call by call:

| Median ns for a key | Update | Read |
|---|---|---|
| As it is | 80 | 74 |
| Demand loads of the rows, after the prefetches; instead of them | 82; 84 | 75; 77 |
| Prefetching rows into L1 | 82 | 75 |
| Prefetching two chunks ahead of the arithmetic, with chunks of 8, 16 and 32 rows | 103, 89, 85 | 85, 77, 76 |
| No first pass of prefetches in the index; that pass into L2 | 78; 79 | 71; 72 |
| Demand loads of the buckets; prefetching a second bucket | 82; 82 | 75; 75 |

None was kept: the first pass was tuned on [other processors](page-walks.md), and into L2 it cost `lr`'s rows 30%. The variants differ little, which suggests that nested page walks limit a visit.
It touches two pages. Rows inside the index would touch one, for about the same memory, but that is another table.

## Fan-out

**Missed: server CPU time for each example grows by 40% from 24 to 96 servers** (2.06 to 2.88 us, idle), against a target of 30%. A push costs a server about 0.23 ms besides its keys, and that would have to fall by a third.
By counting, it is about six wake-ups with cold caches, a write with its fdatasync, and four TLS messages. Loaded, with small pushes; each pair ran at once:

| Attempt | Server us for each example: without; with |
|---|---|
| `RWF_DSYNC` instead of fdatasync | 6.67, 6.12; 6.79, 6.56 |
| OpenSSL keeps its buffers, with 6 workers | 5.92, 5.51; 5.73, 4.90 |
| The same with 64 workers | 4.45, 4.79, 5.10; 4.33, 5.04, 5.40 |
| Reno instead of BBR | 5.92, 5.51; 6.03, 5.55 |
| A larger thread cache in malloc, and no fast bins | 6.67, 6.12; 6.82, 6.93 |
| **`/proc/stat` once a second instead of ten times** (kept) | An idle server takes 7.5 ms of each second; 6.6 (one pair) |

**Missed: 2.5 us with real workers on one machine.** Its 3.8 us were not measured again. They are those of 24 servers that get 20 pushes a second; the same job on a fleet takes 1.9 to 2.0.

**Missed: 80% of the rate with one-core workers.** [The emulation](overtaking-reads.md#many-small-pushes) had 72%, and was not repeated. Shorter runs move the dense layers more often and share fewer keys:
the replay takes 239, 336 and 501 network bytes for an example with runs of 15,000, 7,500 and 3,750 rows. One run of 7,500 rows for each worker, instead of two of half that, is untried.

## Against ps-lite and 0.2.0

ps-lite `15b8adf` got a new harness with the [earlier tuning](peers.md), 2 servers and 2 workers, and 12 pulls in flight, or 48 at dimension 1. Loaded, three alternating rounds; every answer was checked.
Its CPU time omits the sorting of its keys, and ours includes the start, etcd and the export.

| Medians | Rate, relative to ps-lite | From Python | CPU ns for a key: ours; ps-lite's | Our disk bytes |
|---|---|---|---|---|
| Dimension 16, exact | 0.58 | 0.59 | 823; 264 | 201 |
| `--wire int4 --narrow-rows` | 0.95 | 0.83 | 577; 347 | 51 |
| Dimension 1 | 0.67 | | 279; 138 | 27 |

**Parity is missed with exact values, and within the noise with compressed ones.** Two replicas insert and update each key twice, and touch twice the memory: page faults took 39% of the servers' samples in the exact run.
On 16 idle cores that format writes 2.6 GB/s, of the [3.6 that such a disk takes](pull-push.md#roofline).

**Dimension 1 remains slower than 0.2.0:** 61M keys/s against 77M, on two idle machines. On the four loaded cores they are level, at 8.5M and 8.8M with 279 and 287 ns, so the disk is the likely cause:
a key takes 25 bytes there, and took 13 as a row ID. Lookups are 40% of the servers' samples, and none of the variants above made them faster.
