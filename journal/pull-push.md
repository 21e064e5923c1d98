# Pull + push against ps-lite

The goal was twice the rate of tuned ps-lite in `benchmarks/pull_push`, with two replicas and fdatasync.
It is missed at both dimensions. Figures are from 16 cores of a Zen 5 virtual machine whose other
cores and disk were in use, unless marked idle. Single runs there vary by about 7%.

## The peer had been undertuned

An earlier comparison had ps-lite at 38M keys/s for dimension 1 and 14M for dimension 16. A new harness on
the same keys, with an Abseil table, prefetched buckets and rows, huge pages, raised heap thresholds and
zero-copy calls, is much faster. Its answer is checked. One run for each setting:

| Dimension | Servers + workers, pulls in flight per worker: M keys/s |
|---|---|
| 1 | 8 + 8, 4: 54.6; 8 + 8, 16: 64.5; 6 + 10, 4: 55.6; 12 + 4, 8: 53.7; 10 + 3, 16: 59.4; 12 + 8, 2: 48.3 |
| 16 | 12 + 4, 4: 21.9; 12 + 4, 12: 24.5; 8 + 8, 4: 25.9; 12 + 8, 2: 24.7; 16 + 6, 4: 26.4 |
| 1, later | 8 + 8, 16: 71.5; 8 + 8, 48: 79.3; 10 + 6, 32: 75.4 |
| 16, later | 8 + 8, 4: 29.2; 8 + 8, 12: 31.7; 12 + 8, 8: 30.3; 16 + 6, 12: 29.7 |

The goal is therefore about 160M and 64M keys/s. One alternating round at commit `e9caff1`, in M keys/s:

| | spotps | spotps on tmpfs, not durable | ps-lite, float32 |
|---|---|---|---|
| Dimension 1 | 69.2 | 74.6 | 79.2 |
| Dimension 16, float32 | 11.3 | 14.8 | 32.1 |
| Dimension 16, bfloat16 | 19.2 | 23.3 | |

## Roofline

The disk behaves like one serial copier. `O_DIRECT` writes from huge pages, in GB/s:

| Threads, write size | Overwriting | Appending |
|---|---|---|
| 1, 4 MiB | 3.1, 3.6 | |
| 4, 1 MiB | 2.8, 3.3 | |
| 4, 4 MiB | 3.2, 4.7 | 2.7, 2.8; 2.6 after `fallocate` |
| 4, 4 MiB, without fdatasync | 3.7, 3.8 | |
| 4, 32 MiB | 3.5, 3.6 | 2.9 |
| 16, 4 MiB | 3.7, 3.8 | |

Neither queue depth nor preallocation raises the limit of about 3.6 GB/s. All servers share it:

| | Dimension 1 | 16, bfloat16 | 16, float32 |
|---|---|---|---|
| Network bytes per key | 36 | 120 | 216 |
| WAL bytes per key, both replicas | 24 | 80 | 144 |
| Measured disk bytes per key, with checkpoints and the export | 28 | 113 | 210 |
| Disk limit with the WAL alone, M keys/s | 150 | 45 | 25 |
| Disk limit with the measured bytes | 128 | 32 | 17 |
| CPU ns per key that the goal allows on 16 cores | 100 | 250 | 250 |
| Measured CPU ns per key, with start-up and the export | 175 | 600 | 730 |

At dimension 16 the goal needs 5.1 and 9.2 GB/s for the WAL alone, which this disk cannot write. At dimension
1 it needs 3.8 GB/s, and 43% less CPU time. The benchmark's gradients are all 1, so compressing
values would gain much here and little on real gradients; it was not built.

A pushed value is copied once by the client, and for each replica into the socket, out of it, and into the
WAL's buffer. One core reads uncached memory at 13 GB/s and copies it at 7 GB/s, and with 24 workers on 16
cores nearly every buffer is uncached. The profile at dimension 1 is flat: 35% in the servers' own code, 18% in
their kernel time, 19% in the workers' network threads, 11% in their main threads and 8% in etcd.

tmpfs removes the disk but is not free: allocating and filling its pages took 32% of the samples at dimension 16.

## Changes, each by itself

| Change | Before | After | Method |
|---|---|---|---|
| Three WAL streams | 11.4, 10.8, 9.9M keys/s | 14.0, 12.1, 11.3 | Dimension 16, float32, alternating |
| | 62.0, 61.6, 60.4 | 60.8, 59.1, 58.6 | Dimension 1, idle: no gain |
| Validation on the WAL's threads and in the parallel read | 50.5, 51.7, 51.8 | 55.2, 54.9, 56.6 | Dimension 1, tmpfs, 2 servers, alternating |
| | 64.0, 67.1, 66.1 | 65.4, 68.8, 68.4 | The same with 4 servers |
| | 65.0, 71.7, 64.7, 62.6 | 65.0, 66.7, 63.3, 62.8 | 4 servers on the disk: no gain |
| A record copied with non-temporal stores and hashed in chunks of 128 KiB | 6.6, 7.7 GB/s | 12.1, 12.4 | Microbenchmark, uncached |
| Prefetching in the partition of 25,000 keys | 156 to 238 us | 78 to 87 us | The same |
| Prefetching 64-byte rows: gather; scatter | 501; 387 us | 236; 244 us | The same; `memcpy` takes 243 us |

The client also packs keys once for a pull and its update, and no longer copies the caller's rows before it
gathers them. That was not timed alone. With the last three rows it lowered the CPU time per key from 193 to 182 ns
at dimension 1 and from 636 to 599 ns at dimension 16 with bfloat16, one run each, at an unchanged rate.

One series contradicts the gain of the streams. On another, idle machine, dimension 16 ran at 10.0, 12.4 and 10.0M
keys/s with one stream and at 7.3, 7.0 and 10.2M with three. Three streams always ran second there, after about 145 GB
of writes in a row, and unchanged code varied from 8.2 to 12.7M. bfloat16, which ran last, gave 14.6 to 16.6M against 17.1 to 18.3M
before all these changes. Whether that host throttled the disk is not established. A further series on the first machine, in the order
3, 1, 1, 3, 3, 1, confirms the gain there: 11.2, 11.4 and 10.7M against 8.9, 8.4 and 9.7 with float32, and 19.6, 19.0 and
20.5M against 16.6, 16.7 and 17.4 with bfloat16.

Deeper pipelines help both systems. `--pipeline-depth 8`, which also doubles the partitions, gives 72.9 and 73.9M keys/s
at dimension 1 against 67.5 and 69.7; depth 24 with 8 workers gives 76.1 and 73.6. The default stays 2.

## Wrong guesses and rejected options

- That the disk alone limits dimension 1. A server's event loop was also running or runnable for 76% of the time
  and waiting for its helper threads for 14%. A unit waits for the slowest of four such loops twice, so neither the
  cores (75% busy) nor the disk are saturated, and relieving one of them moves the rate little.
- Writing from the receive buffers without a copy. Hashing alone runs at 13 GB/s, so the copy now adds under 10%. Not built.
- Ranks instead of indexes, so that the caller's array is traversed in order: no faster than prefetching.
- Within the noise, one run each: Reno instead of BBR, `SCHED_BATCH`, huge pages for malloc, an apply quantum of
  8 MiB, one thread for etcd. Four pulls in flight instead of two: 59.7, 66.4 and 61.8 against 61.4, 60.3 and 58.2, idle.
- Estimated only: sorted, delta-coded keys would save at most 13 of 96 bits, and not resending pulled keys 8 of 36
  network bytes and none on the disk. The first needs a sort, and the second state on the server for each pull.

A WAL limit of 600 MiB instead of 256 cuts the disk bytes at dimension 1 from 33 to 28 per key: 65.5, 71.3 and
63.7M keys/s against 59.7, 66.4 and 61.8, idle.

## After sorted hashes replaced row IDs

The new goal was 1.5 times the rate of `45bbe1d` at dimension 1, and no loss elsewhere. Dimension 1 is slower instead.
Three alternating runs on 8 cores of a Zen 5 machine with a load of 30 to 57, after the
[commit groups](commit-groups.md) were restored, in M keys/s. Every model was exact.

| Options | `45bbe1d` | Now |
|---|---|---|
| `--units 9600` | 58.6, 55.6, 38.0 | 41.2, 42.0, 29.3 |
| The same in Python | 48.9, 44.5, 36.5 | 41.8, 41.2, 30.5 |
| `--dimension 16 --units 2400` | 12.1, 12.2, 11.3 | 13.5, 11.4, 10.2 |
| `--keys-per-unit 100 --units 19200` | 0.56, 0.58, 0.41 | 0.63, 0.53, 0.42 |
| The same in Python | 0.43, 0.49, 0.33 | 0.51, 0.48, 0.36 |

There the rate at dimension 1 follows the CPU time: 171, 168 and 209 ns per key against 116, 116 and 160. The disk
gets 26 bytes per key instead of 14, and 201 instead of 178 at dimension 16. The scheduler's concurrency limit
cannot be the cause: it shrinks only at waits above 250 ms. Locking the server's mutex takes 0.3% of the samples.

On 16 cores of an idle EPYC machine of family 25, alternating:

| Options | `45bbe1d` | Now |
|---|---|---|
| `--units 12000` | 61.0, 60.8, 64.5 | 53.6, 55.4, 53.7 |
| Its CPU ns per key | 221, 215, 214 | 247, 242, 245 |
| Without the restored commit groups | | 51.0, 55.4, 55.4 |
| On tmpfs, not durable | | 60.1, 59.6, 59.0 |
| `--dimension 16 --units 1440` | 14.3, 15.9, 15.9 | 16.4, 16.3, 15.1 |

We had expected 5% from the commit groups, but their gain is within the noise. The disk costs about 10% of the rate.

CPU ns per key from `perf` on Zen 5, with both versions running at once, before the commit groups were restored:

| | `45bbe1d` | Sorted hashes |
|---|---|---|
| Finding and inserting rows | 25 | 42 |
| Decoding keys or row IDs | 3 | 9 |
| The rest of the servers and coordinators | 54 | 67 |
| Workers | 45 | 51 |
| etcd | 12 | 18 |

A key now takes three lookups in a hash table, where it took one and two accesses to a dense array. In the probe loop,
60% of the samples are at the prefetch instruction, so outstanding misses or page walks limit it. A read that has a sweep
to itself takes 24 to 26 ns per key, and an operation in a sweep of 7 to 40 blocks 18 to 19.

None of these was kept. Variants were drawn at random for each call within one run, so that they shared the noise.

| Change | Result |
|---|---|
| Prefetch distances of 16, 32 and 512 instead of 64 | Lookups 41%, 11% and 3% slower |
| Demand loads instead of prefetches; after them | 14 to 21% slower; 10% slower |
| No store whose address depends on a probe | 3% slower |
| Sweep steps of 64, 128 and 512 keys instead of 256 | Sweeps 39% and 13% slower, and 3% faster. Not tried on large tables. |
| Prefetching the start of a hash list (separate runs) | At most 1 ns per key |
| Two threads for each server; no shedding of pulls (one run each) | Within the noise |

Free lookups would only restore the release's CPU time. The goal needs fewer visits to each key: for example, a
replica could keep a pull's row addresses for its push. Sharing sweeps among all of a server's pulls is also untried.

## After pull groups and faster lookups

[page-walks.md](page-walks.md) has the changes. **The goal is still missed, and 0.2.0 is still faster.** Three alternating runs on
16 cores of an idle Zen 3 machine, in M keys/s:

| Options | `45bbe1d` | `73bfdd4` |
|---|---|---|
| `--units 12000` | 78.0, 77.2, 74.2 | 60.3, 60.3, 59.0 |
| Its CPU ns per key | 189, 188, 193 | 227, 219, 213 |
| The same in Python | 62.0, 61.2, 61.3 | 58.3, 60.6, 54.6 |
| Its CPU ns per key | 253, 255, 253 | 258, 245, 245 |
| `--dimension 16 --units 1440` | 17.2, 18.6, 15.8 | 14.2, 14.2, 14.3 |
| Its CPU ns per key | 1,025, 911, 964 | 974, 909, 894 |

The ratio at dimension 1 is 0.78, where the previous host gave 0.88 before the changes. The version before them did not run on this
host. On a loaded Zen 5 it took 235 to 258 ns per key at 52.8, 53.1 and 26.5M keys/s, against 218 to 232 ns at 54.9, 48.9 and 27.9M now, and 183
to 190 ns at 74.0, 72.1 and 36.8M for the release. So the changes save about 7% of the CPU time and show no gain in the rate.
At dimension 16 all three were level there: 12.0-15.1, 13.3-15.4 and 13.6-14.2M.

On 16 cores of a Zen 5 whose other cores were lightly used, alternating:

| Options | `45bbe1d` | Now |
|---|---|---|
| `--units 12000` | 96.6, 90.3, 93.8 | 70.4, 61.5, 61.5 |
| The same on tmpfs, not durable | 102.3, 103.7, 114.6 | 77.9, 82.6, 86.4 |
| `--keys-per-unit 100 --units 19200` | 0.98, 1.09, 1.14 | 1.07, 1.22, 1.13 |
| The same in Python | 0.78, 0.93, 0.73 | 0.87, 1.03, 0.80 |

Another series there gave 56.9, 63.6 and 66.8M before the changes, and 57.3, 59.3 and 67.8M after them. **So the disk binds first:** it gets 25
bytes per key instead of 13, and costs a quarter of the rate. We had assumed that CPU time did. Without the disk the ratio is still
0.8. With both versions running at once on a loaded Zen 5, in ns per key:

| | `45bbe1d` | Now |
|---|---|---|
| Servers | 94 | 115, of which 26 are lookups |
| Workers | 58 | 64 |
| Coordinators and etcd | 29 | 33 |

The goal allows about 120 ns in all, so free lookups would not reach it. Keeping a pull's row addresses would save an estimated
5 ns, because insertions move rows and the page walks remain; it was not built. The next step is fewer bytes for a 64-bit key that the
server already has, in stages and in the WAL, which is what row IDs provided.
