# Server speed

Figures marked quiet are from an otherwise idle 32-core EPYC (Zen 3, AVX2) virtual machine, with the
job on 16 cores and one disk. Data is synthetic. `row-table.md` and `write-ahead-log.md` have the
experiments on those two parts.

## Roofline

A key of a unit is read once, and received, validated, logged and updated twice. The limits are from
a loop of prefetched random reads, from raw `O_DIRECT` writes, and from the loopback rate of 3.5 GB/s
per core; those for validation, insertion and the scan are estimates. Measured figures are `build/server_stages` at commit `1fdd0e3`, quiet, 30M keys, one core.

| Stage | Times per key | Limit | Measured |
|---|---|---|---|
| Receive and send: 12 bytes a stage, 8 + 4 a pull | 36 bytes | 10 ns in all | 12% of server CPU |
| Validate: checksum, shard of each key, finite values | 2, and the keys of the pull | 0.5 ns | 2.1 ns |
| Read | 1 | 1.13 cache lines at 5.7 ns: 6.4 ns | 14 ns Zipf, 18 ns uniform |
| Update | 2 | the same | 16.5 ns Zipf, 20 ns uniform |
| Insert, with growth | 2 for a new key | 1.63 cache lines and 1.4 moves: about 15 ns | 64 ns |
| Snapshot scan | 0.6 for checkpoints | 28 bytes in sequence: 3 ns | 6 ns |
| WAL, groups of 1 MiB | 24 bytes | 3.2 GB/s | 1.3 GB/s with copy and checksum |
| WAL, groups of 256 KiB | | 1.2 GB/s | 0.8 GB/s |

The limits of memory and disk were measured on a Zen 5 machine, so the gaps are approximate. They add
up to about 35 ns per key on the servers, and the measured stages to about 70 ns; thread wake-ups,
allocation and bookkeeping per slice come on top. Reads and updates are two to three times their
limit, because hashing, unpacking and comparing do not overlap with the wait for memory.

The disk is not the limit of `benchmarks/pull_push` yet: it writes 32 bytes per key, 24 of them to the
WAL, which is 1.5 GB/s at 46M keys/s. Twice that rate would need about all of this disk.

## The event loop was the limit

With three servers in `benchmarks/main_job`, the servers used 23 of 64 CPU seconds in a job of 8 s,
most of it on their three event loops.

| Option | Verdict |
|---|---|
| One owner thread per shard | Every pull and stage becomes a scatter and a gather between threads, and the node is no longer one deterministic state machine. Not built. |
| Fork and join over replicas, from the event loop | Chosen. No locks but the memory pool's, and the simulation runs the same code with one thread. |

The loop applies a batch to all replicas in parallel, and answers all ready pulls in parallel, with
one thread for each 48 KiB of slices, so small batches wake nobody. Quiet, alternating, the same code
with one thread and with four:

| Benchmark | One thread | Four threads |
|---|---|---|
| `main_job`, training seconds | 5.98, 5.26, 5.99 | 3.99, 6.51, 4.29 |
| `main_job`, CPU seconds | 50.9, 45.6, 50.7 | 54.4, 64.6, 54.2 |
| `pull_push --servers 4`, M keys/s | 33.3, 34.3, 34.6 | 46.9, 36.4, 43.6 |

During the second four-thread run the host withheld 54 CPU seconds. Threads gain about 30% and cost
7% more CPU. With 6 or 8 servers and no spare cores they gain nothing: 4.02 against 4.05 s, and 49.0
against 46.1M keys/s, one run each. All 16 cores are then busy, and only less work per key helps.

## Smaller changes, each by itself

These were measured on a busy machine, as shares of the servers' profile or in the microbenchmark.

| Change | Gain |
|---|---|
| Overflow buckets probed in doubling windows | 27% of a lookup |
| AdaGrad's square root and division in a vectorized loop of their own | Update minus read: from 2.4 to 0.6 ns per key |
| XXH3 with run-time dispatch instead of SSE2 | From 3.4% of the profile to about 1.5% |
| Prefetching a slice before unpacking its keys | From 3.7% of the profile to 2.0% |
| Waiting pulls filtered by two comparisons; staged segments counted; a slice's block inline | Not measured afterwards. With 800 workers the first two had been 4% and 4.4% of the loop. |
| Deleting a job's files from 8 threads | Nothing: 0.17 to 0.2 s per GB either way, on ext4 with `discard`. Not kept. |

Two more were timed quiet and alternating, at commit `0056908`:

| Change | Without | With |
|---|---|---|
| Sockets on their own thread; `main_job` training seconds | 3.99, 4.44, 3.62 | 3.37, 3.49, 3.20 |
| `prefetchw` for updates (`be1d0e2`, since removed); `pull_push --servers 4`, M keys/s | 53.3, 49.4, 54.3 | 49.3, 53.4, 54.9 |

## 400M keys against 15M

`benchmarks/large_table`, quiet. The first row is commit `d4081f9`, the others `0056908`. Every run
was exact, with 29.8 bytes of peak server memory per key and replica.

| M keys/s, Zipf: 15M, 400M | Share | M keys/s, uniform: 15M, 400M | Share | Longest probe pull: 15M, 400M |
|---|---|---|---|---|
| 49.0, 39.4 | 80% | 47.1, 27.3 | 58% | 19 ms, 44 ms |
| 56.3, 21.0 | 37% | 48.6, 36.5 | 75% | 22 ms, 80 ms |
| 57.5, 49.6 | 86% | 52.2, 42.8 | 82% | 29 ms, 35 ms |
| 65.5, 51.2 | 78% | 51.8, 21.9 | 42% | 21 ms, 34 ms |

In three of the four runs one phase of the large job was slow while the servers were mostly idle: the
median probe took 0.3 to 2 ms, against 5 ms in the run without it. The cause is not established. The
suspect is the shared disk, since the large job appends 22 GB to new files and the small one overwrites
about 1 GB. In the run with the 80 ms pull the host withheld 37 CPU seconds.

The large job ends before its WAL reaches the limit, so its figures cover growth but no checkpoint at
full size; the small job checkpoints throughout. `--phase-clocks 600` would include one.

## A second pass

With 24 workers the 16 cores were 26 to 35% idle and the disk fully busy; on tmpfs they were 11 to 27%
idle at about 65M keys/s. No function had more than 12% of the samples. Busy Zen 5 machine:

| Change | Gain |
|---|---|
| Overwriting checkpoint files | 13% at dimension 1: [write-ahead-log.md](write-ahead-log.md) |
| Vector kernels for wide rows | 14% of an update or a read: [row-table.md](row-table.md) |
| Vectorized bfloat16 conversion and finiteness check in the client | None measurable: about 4% of the busy samples at dimension 16, before and after |
| 8-byte keys read in place; `KeyPartition` scatters only indexes | `KeyPartition` from 4.5% of the busy samples to 2.7%, in runs with different cluster sizes |
| 12 shards instead of 72, on 6 servers | 6 to 8% of the CPU time, two runs each |
| One thread per server instead of four, 6 servers | 8% less CPU time at the same rate; the default stays, for servers with a machine of their own |
| An apply quantum gives each thread a replica, is 1 MiB, and is not repeated for each queued log update | Rate unchanged; p99 of a probe pull from 38 to 30 ms with 200M keys, one run each |
| mimalloc; jemalloc; huge pages for malloc | 7%, -1% and 2%, one run each. Not adopted: within the noise, and workers have a memory limit. |

Logging every task of the loop above 15 ms showed two causes of held pulls: the loop's thread is preempted,
since workers and page-touching threads share its cores, and during a burst of insertions the reserve of
touched memory runs out, so the loop takes huge-page faults of about 7 ms itself.

## What is left

- Fork and join has since been replaced: [server-threads.md](server-threads.md).
- Both replicas apply every slice. A backup that installed changed rows would save the arithmetic but
  not the cache miss, which is most of the cost.
- Pushing by row handle would save hashing and comparing on one replica only, since the two have
  different layouts, and splits move rows.
