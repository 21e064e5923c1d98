# The main job's start and exit

## Problem

8M examples/s leaves 3.1 s for `benchmarks/main_job`. Logs and worker traces gave this timeline, on 16
cores of an idle Zen 3 virtual machine with 12 workers. Cells are medians of three to nine runs.

| Phase | Before | After | Bound |
|---|---|---|---|
| Planning and starting the processes | 0.07 s | 0.07 s | 0.03 s: two program loads in series |
| etcd, to an active coordinator | 0.61 s (0.34-0.66) | 0.15 s | Three etcd starts in series, of about 45 ms each |
| Servers and workers join | 0.02 s | 0.04 s | One retry delay of 20 to 40 ms |
| Training | 3.2 s | 3.3 s | 2.8 s: 45 CPU seconds on 16 cores |
| Export | 0.16 s | 0.16 s | 0.11 s: 171 MB at 1.5 GB/s |
| Convergence check | 0.04 s | 0.02 s | |
| Stopping and deleting | 0.35 s | 0.29 s | 0.22 s: 1.2 GB at 5.5 GB/s |
| Whole job | 4.43 s | 4.16 s | |

With 10 workers the job takes 3.9 s. The target is missed: training is bound by CPU time, and would
have to fall to about 33 CPU seconds.

## The first election

A new member draws its election timeout from [500, 1000) ms, and etcd skips only the first 450 ms for a
single member. No API starts an election.

| Option | Verdict |
|---|---|
| A shorter election timeout | It stays in force, and a loaded machine would then depose leaders. |
| Bootstrapping three members at once | Still waits for the least of three timeouts, and adds a second bootstrap path to the safety argument of `etcd-membership.md`. Not built. |
| Sending Raft's `MsgTimeoutNow` to the member's peer port (chosen) | The member serves 2 to 4 ms later. |

The message is etcd's internal protocol, but an election is safe at any time, and if the request fails
the member only waits as before. It is sent to a new cluster only. A member that restarts with
`--force-new-cluster` might campaign under its old configuration. Polling every 3 ms instead of 10
was part of the same change and was not timed by itself.

A temporary member later replaced the message; see [etcd-public-interfaces.md](etcd-public-interfaces.md).

## etcd's CPU time

etcd took 9% of the job's CPU time on a heavily loaded machine, but 5% on the idle one.

| Setting | etcd's CPU seconds, loaded | Whole job, idle, three runs |
|---|---|---|
| `GOMAXPROCS=4` (kept) | 3.8-4.1 | 4.65, 4.06, 4.32 s |
| `GOMAXPROCS=2 GOGC=400` | 3.3 | 4.15, 4.07, 4.08 s |
| `GOMAXPROCS=1` | 2.9 | 4.33, 4.46, 3.98 s |
| `--backend-batch-interval=1s` | 4.0-4.3 | |

The default ran first in each series, with cold caches, and later runs with the same etcd settings
took 3.9 to 4.1 s. So no setting made a measurable difference, and one thread would put a compaction in the
way of heartbeats. Delaying transactions to batch more commits would raise every push's latency, and
was not built.

## Deleting

The test machines' ext4 has no journal and is mounted with `discard`, so `unlink` waits for the device:
5.5 GB/s on 16 threads. Killing the servers waited for their own deletions, and `train` began its own
only then. Running both at once saved 0.05 s. A factorization machine's files still take 0.8 to 3 s.

Holding the files open in a process that outlives `train` would hide the rest. It was not built:
the work would only leave the timed interval, and `train` promises to leave nothing running.

## Process counts

| Workers, on 3 servers | 4 | 8 | 10 | 12 |
|---|---|---|---|---|
| Seconds, median of three | 5.06 | 3.90 | 3.93 | 4.16 |

Fewer workers get larger units, with fewer distinct keys per example. In other series, 16 workers took
4.4 s, 2 servers 4.7 s and 4 servers 4.2 s. The benchmark then used 10 workers. The default of `train`
stays 4: the plan depends on the worker count, and a job must resume with the same command on a
machine of any size.

## Settings that do not help

Training seconds on 16 cores of an idle Zen 3 machine, three rounds over all settings. Time follows CPU
seconds, at about 14 busy cores, so only less work makes the job faster.

| Setting | | | |
|---|---|---|---|
| 10 workers and 3 servers, at the start of each round | 3.18 | 3.14 | 3.09 |
| The same, at the end of each round | 3.18 | 3.27 | 2.99 |
| 8 workers | 3.07 | 2.84 | 2.95 |
| 4 servers | 3.15 | 3.26 | 2.87 |
| A pipeline of 3 units in each worker | 3.19 | 3.30 | 3.26 |
| Workers' compute threads at nice 10 | 3.21 | 3.03 | 3.30 |
| The same under `SCHED_IDLE` | 3.77 | 3.23 | 3.52 |
| 6 server threads | 3.20 | 3.12 | 3.44 |
| An apply quantum of 256 KiB | 3.66 | 3.22 | 3.73 |
| No checkpoint (a WAL of 1 GiB); deleting the WAL takes the gain back | 3.08 | 2.99 | 3.22 |
| etcd with `GOMAXPROCS=1` | 3.10 | 3.00 | 2.98 |

One etcd thread may gain 3%, and stays rejected for the risk to heartbeats. Units of 32,768 rows in 8
partitions trained a fifth faster in one run, but raised held-out log-loss from 0.4628 to 0.4638 in
another.

## etcd's version

`etcd --version` takes 22 ms, and ran in `train` and then in each coordinator. `train` keeps its check,
so that a refusal creates no files, and passes the executable's path, inode and change time to its
coordinators. They check again only if the file has changed.

## From a6df76d to e9caff1

This range has the faster parser, deduplication and products, commit groups, and changes to the client
and the servers. Seconds from start to exit, alternating on 16 cores of two idle Zen 3 machines:

| Job | Before | After |
|---|---|---|
| 10 workers, first machine | 3.63, 3.74, 3.63 | 3.83, 3.53, 3.95 |
| 10 workers, second machine, median and range of six | 3.93 (3.75-4.18) | 3.60 (3.46-3.75) |
| 8 workers, first machine | 3.82, 3.84, 3.63 | 3.53, 3.46, 3.48 |
| 8 workers, second machine | 3.86 (3.71-4.12) | 3.57 (3.37-4.03) |
| Factorization machine, first machine | 15.8, 14.0, 14.2 | 16.1, 12.1, 12.2 |

The first row shows no gain, and its cause was not found: profiles on the second machine had no function
that became clearly slower. The benchmark now uses 8 workers, with the same held-out loss.

Half of the shared-memory ceiling would be 2.15 s. Start, export and deletion take 0.8 s, which leaves
21 CPU seconds for training, against 38 now. Each example has about 6 distinct keys in its unit, and
each of those is looked up three times on the servers; larger units would cut that, but cost quality.

## The peer's settings

wormhole's held-out log-loss on the same input, one run each:

| Program | Setting | Log-loss |
|---|---|---|
| `linear` | `lr_eta` 0.05, 0.07, 0.1, 0.14 | 0.46383, 0.46314, 0.46306, 0.46363 |
| `difacto` | `lr_eta` 0.05 with the factors' `lambda_l2` 0.1 and 1 | 0.46448, 0.46350 |
| `difacto` | `lr_eta` 0.07 with `lambda_l2` 4 | 0.46342 |

spotps has 0.4628 and 0.4636. With `num_threads = 1` and `OMP_NUM_THREADS=1`, `linear` ran at only 0.73M
examples/s, with a third of its samples at two addresses, probably OpenMP's spin loop. Setting
`OMP_THREAD_LIMIT=1`, `OMP_WAIT_POLICY=passive` and `rand_shuffle = 0` cut its CPU time by 41%, and a
fair comparison needs them.

Its scheduler also polls every second and exits on a 2 s timer; both were shortened to 10 ms. At d721cdc,
with other jobs on the remaining cores and on the disk, three alternating runs then gave 5.51M to 5.86M
examples/s against 1.13M to 1.19M for `linear`, a factor of 4.8 between the medians. The time outside
training was 1.4 s instead of an idle machine's 0.8. The factorization machine had 1.21M to 1.59M against
0.42M to 0.44M, a factor of 3.4.
