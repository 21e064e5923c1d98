# Worker threads and the main job

## Problem

A machine ran one worker process for each core, each with its own connections. And the
[local pass](../docs/models.md) had made the main job slower than 0.1.0, where the targets were 2 times
(`lr`) and 3 times (`fm`) its speed. **Both targets are missed, and the job is still slower than 0.1.0.**

## Roofline

The main job has 25M synthetic rows, and 16 cores for all processes.

| | `lr` | `fm` |
|---|---|---|
| Target, from start to exit | 1.7 s | 3.8 s |
| Search, start, export and exit | 0.17 + 0.25 + 0.16 + 0.30 s | 0.92 + 0.26 + 0.49 + 0.88 s |
| Left for training | 0.8 s | 1.3 s |
| CPU time per row that this allows | 520 ns | 800 ns |
| Reading and the local pass alone, on a loaded Zen 5 core | 370 ns | 800 ns |
| Measured CPU time per row, all processes | 1,950 ns | 6,900 ns |
| Rows in flight | 250,000 | 83,000 |
| Latency of an attempt that the target allows | 8 ms | 4 ms |
| Measured: queue, read, pull, compute, push | 2 + 5 + 10 + 4 + 21 ms | 0 + 3 + 11 + 8 + 36 ms |

So the targets leave almost nothing for the servers, two replicas and etcd, which take over half of the
CPU time.

## Who computes an attempt

**One attempt per thread** was built. A thread reads its next attempt while the previous one's pull is in
progress, but only if no thread is idle. Threads start on demand, so a worker that is granted little stays
small.

**Threads that share an attempt** were not built. Their passes would merge exactly, because blends compose,
and the gain would be fewer keys per row: 8.6 at 4,096 rows and 5.9 at 16,384. Longer runs on fewer threads
have the same gain without the merge, so they estimate it. One run each, on 16 idle Zen 3 cores:

| Workers x threads | Rows per attempt | Seconds | Training | CPU seconds |
|---|---|---|---|---|
| `lr`: 0.1.0, 8 x 1, two runs | 13,000 | 3.32, 3.45 | 2.55, 2.64 | 37, 39 |
| 8 x 1 | 7,700 | 4.90 | 3.93 | 53 |
| 4 x 4, the default, two runs | 7,500 | 4.69, 4.47 | 3.79, 3.58 | 52, 49 |
| 2 x 8 | 8,800 | 5.14 | 4.11 | 55 |
| 1 x 16 | 9,500 | 4.75 | 3.80 | 50 |
| 4 x 2 | 11,800 | 4.60 | 3.64 | 49 |
| 2 x 4 | 15,600 | 4.73 | 3.71 | 48 |
| 2 x 8, pipeline depth 4, no second attempt on a thread | 18,700 | 4.65 | 3.71 | 45 |
| 2 x 8, a WAL write starts whenever a stream is idle | 9,100 | 4.93 | 3.92 | 53 |
| 2 x 8, all files on tmpfs | 9,000 | 4.16 | 3.30 | 47 |
| `fm`: 0.1.0, 8 x 1 | 5,700 | 11.5 | 10.1 | 141 |
| 4 x 4; deleting files took 3.4 s | 4,100 | 19.3 | 14.1 | 174 |
| 2 x 8, pipeline depth 3 | 7,300 | 16.9 | 14.3 | 171 |
| 2 x 8, all files on tmpfs | 4,100 | 14.7 | 12.7 | 181 |

The guess that longer runs would save a quarter was wrong. They save up to a tenth of the CPU time, and
fewer concurrent attempts leave that much idle. `train` keeps its default of 4 workers.

## Changes

| Change | Gain by itself |
|---|---|
| A network thread for every 4 threads, from 8 on | Sockets and TLS took a fifth of the compute threads' time, so one thread cannot serve many more. 1 x 16 without TLS: 4.84 to 4.75 s, within the noise. 1 x 32 on a loaded machine, 12M rows, tmpfs, one run: training 4.3 to 2.6 s. |
| `train` divides the cores among its servers | 4 threads for each instead of 16, in three configurations: training 4.11 to 3.68, 3.71 to 3.53, and, together with the WAL change above, 14.3 to 13.6 s |
| Vectorized conversion between `lr`'s rows and the local model | 193 to 144 ns per row, in units of 4,096 (`build/worker_stages`, loaded Zen 5) |
| Prefetching after a row's loss terms instead of before its score | About 7% of `lr`'s pass; nothing for `fm` |
| Vectorized blend of 16 factors on the servers | GCC had unrolled the loop into scalar code, 6.6% of `fm`'s CPU time. It now takes 5.3%. |

The last three leave the exported models of sequential jobs identical. Two more were dropped, because
their gain was within the noise: summing the squared slopes of four features at once, and prefetching the
streams of `fm`'s conversion.

## Result

Three alternating runs on 16 idle cores, from start to exit. 0.1.0 has 8 workers for the main jobs, and
this version its defaults.

| Job | 0.1.0: seconds | CPU seconds | Training loss | Now: seconds | CPU seconds | Training loss |
|---|---|---|---|---|---|---|
| `lr` | 3.48, 3.99, 3.81 | 40-42 | 0.4682 | 5.06, 5.38, 5.26 | 55-58 | 0.4677 |
| `fm` | 16.4, 12.7, 13.7 | 139-152 | 0.4683 | 20.8, 20.8, 18.3 | 188-199 | 0.4669 |
| 1,000 rows | 0.45, 0.53, 0.46 | | | 0.50, 0.50, 0.55 | | |

In profiles of 12M rows on a loaded machine, the servers took about as much CPU time as 0.1.0's, and the
workers a quarter more: the sequential pass, wider rows, and sorting and coding row IDs. The search, etcd
and context switches account for most of the rest.

## What remains

- The search runs before the cluster starts. An overlap would save up to 0.25 s, but `train` would have to
  undo a started cluster after every planning error.
- `fm`'s search allocates a new model for each trial; page faults and initialization are about a third of it.
- A pulled row is copied three times on its way to the local model, and as often on its way back.
- The limit on rows in flight counts an attempt from its grant, so reading counts although it adds no delay.
- The scheduler grants a worker nothing while one of its threads still runs a revoked attempt.
