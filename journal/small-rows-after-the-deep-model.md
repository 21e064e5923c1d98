# Did the deep model slow `lr` and `fm`?

Two measurements suggested that the work since `abe5ed8d` had slowed jobs with small rows. We alternated that commit with `3d07ad1d`, and then with the fix below,
on 16 cores of an otherwise idle virtual machine, with synthetic data, two replicas and fdatasync. Lists are in the order of the runs.

## Before the fix

The host took CPU time from these runs, up to 160 s in one round, so their times rank nothing. The disk bytes and the profiles do.

| Benchmark | `abe5ed8d` | `3d07ad1d` |
|---|---|---|
| `main_job`, s | 3.49, 3.01, 2.45, 3.88, 3.97, 3.48, 3.17, 2.75, 3.67 | 2.36, 2.29, 2.33, 2.93, 3.89, 4.22, 3.36, 4.23, 3.07 |
| `main_job --model fm`, s | 11.1, 18.0, 16.5 | 11.6, 16.2, 15.2 |
| Its CPU time, s | 81, 119, 118 | 81, 112, 112 |
| `pull_push --units 9600`, M keys/s | 66.7, 65.7, 39.0, 39.7, 52.7, 52.1 | 48.3, 56.7, 38.6, 38.7, 57.3, 42.5 |
| Its disk bytes for each key | 24.6 to 24.7 | 26.1 |

In the profile of `pull_push`, the hash map's inserts took 58% more samples, and a checkpoint's scan twice as many. Updates during a scan insert the former rows into a second map.
The cause was the [WAL's shorter cycle](incremental-checkpoints.md): by its rule, a server with 90 MiB of rows checkpointed them every 540 MiB instead of every 768.

Checkpoints now wait for 12 times their cost, up to those 768 MiB. Tables below 16 MiB keep the cycle of 192 MiB and its short restarts; returning all of them to 768 was not tried.

## After the fix

This host took no CPU time. These runs had a factor of 24 instead of 12; both give 768 MiB from 64 MiB of rows, and so for `pull_push`.

| Benchmark | `abe5ed8d` | With the fix |
|---|---|---|
| `pull_push --units 9600`, M keys/s | 68.3, 69.4, 69.1, 73.9, 71.3, 67.9, 59.6 | 72.2, 73.5, 69.9, 62.7, 69.8, 65.7, 56.5 |
| Its CPU ns for each key, median (range) | 206 (197-233) | 204 (196-243) |
| Its disk bytes for each key | 24.5 to 24.6 | 24.5 to 24.6 |
| `train --model lr` on 10M rows, s, median (range) of 14 | 1.40 (1.27-1.84) | 1.47 (1.30-1.52) |
| Its CPU time, s | 14.1 (13.1-20.2) | 14.7 (13.6-15.3) |

**`lr` on 10M rows remains 0.07 s, or 5%, slower.** The ranges overlap, but it was slower in 11 of the 14 pairs. The [progressive figures](one-evaluation-path.md) explain about a third of the
added CPU time, and their cost does not grow with the job. We did not find the rest. One profile of each commit on 25M rows differed by 1.6% in all, and those figures were the only notable new functions.
`fm` was not measured again.

## The cost in restarts

A longer cycle lengthens the replay of servers with 16 to 128 MiB of rows, up to what it was in `abe5ed8d`. `large_updates` and `small_disks` of `tools/check-history` have about 35 MiB.
With the factor 24, both **failed** the limit of 10 s, with stalls of 12.0 and 10.7 s that overlapped in time. They shared four cores with three cluster tests, on an overloaded machine.
We then halved the factor, and both passed with 2.8 and 1.1 s, without those tests and under less load. Each is one run with the bound 1, so the factor's part is unknown.
