# Page walks, pull groups and insertion in passes

## Problem

With [sorted hashes](ordered-table.md), `benchmarks/pull_push` was slower than release 0.2.0, and a fleet's servers took
0.34 us per `lr` example against a goal of 0.28. Lookups led both profiles.

Data is synthetic. Zen 5 figures are from a loaded virtual machine, with the variants interleaved or running at once.
Zen 3 figures are from an idle one. Unless stated otherwise, a figure is from one run.

## Roofline

A table of 16M rows takes sorted slices with one key for each 11 KB, as in `pull_push`. In ns per key, medians of at least 11 rounds:

| Slices in a sweep | 1 | 4 | 16 |
|---|---|---|---|
| Zen 5: only prefetching and loading the home bucket | 14.2 | 7.7 | 5.0 |
| The previous lookup | 20.0 | 14.0 | 10.2 |
| The present one | 17.2 | 11.3 | 8.5 |
| Zen 3: only the home bucket | 5.9 | 5.9 | 6.4 |
| The previous lookup | 11.6 | 12.0 | 14.2 |
| All prefetches first, and none in the probe loop | 13.4 | 17.5 | 18.9 |
| The present one, which repeats them 24 keys ahead | 11.2 | 10.8 | 11.6 |

The two processors have different limits. Zen 5's times fit 14 ns for each distinct 4 KiB page, although the guest has huge
pages, so we infer that its host maps small ones. Only shared sweeps help there. Zen 3 ran a loop of nothing but
prefetches in 2.1 ns per line, a third of the time that the loads need, so it drops most of them. We had tuned on Zen 5 alone, and
found that loss only in a profile from the other machine.

## Pull groups

Updates were already deferred and swept together, but every pull had a sweep to itself. An attempt's first large pull now waits
until an eighth of the attempts in flight can share one, for at most 20 ms after the previous group.

A delay in proportion to an attempt's lifetime was rejected: a worker with many sequential pulls would lengthen its own delay.
A count bounds the loss by Little's law, and with fewer than 16 attempts nothing waits. The reply states the delay, so that a worker does not take
a server whose groups fill slowly for a slow one.

| `pull_push`, CPU ns per key | No groups | 1/8 | 1/4 |
|---|---|---|---|
| The loop that prefetches, Zen 5 | 16.1 | | 10.0 |
| All processes in that pair of runs | 225 | | 226 |
| All processes, 8 cores of another Zen 5 | 211 | 192 | |
| All processes, Zen 3 on a busy host | 278, 276 | 266 | |
| The same, later | 267, 268 | | 260, 260 |

So the gain is about 3%, and near the noise. A fleet's slices are sparser; groups were not timed there by themselves.

## Each other change by itself

| Change | Before | After | Method |
|---|---|---|---|
| Insertions advance one bucket per pass, without branches | 57.5 | 28.7 | Server ns per `lr` example, 6e7 rows, Zen 5 |
| | 96 | 65 | `server_stages`, ns per inserted key with growth |
| The same change | 13.5 | 16.8 | ns per row of a sorted load, in separate runs. It was 41 until a page that would overfill was rebuilt at once. |
| Loading wide rows in a loop of their own | 56.5; 37.3 | 41.2; 33.2 | ns per update and per read at dimension 16, Zen 3 |
| The same on Zen 5, where it is therefore off | 104 | 125 | ns per `fm` example |
| Encoding hash lists in chunks | 2.3-3.4 | 1.2-2.0 | ns per key in the cache, three runs |
| The shard check as a range, in two loops | 2.1-2.4 | 1.3-1.5 | The same with AVX2, two runs |
| Prefetching a sweep's next slice | 16.0 | 15.2 | Decoding, ns per `lr` example. We had expected half. |

The client also no longer copies a pull's keys, which was not timed alone. An `lr` job with two workers, which forms no groups, cost its
servers 205 ns of user time per example before the new lookup and 204 with it; its gain is that of the insertions.
Four servers with 183M keys peaked at 24.7 bytes per key and replica, with their files on tmpfs.

None of these was committed:

| Change | Result |
|---|---|
| One AVX-512 comparison for each bucket; AVX-512 decoding of hash lists | No gain, with under half the instructions |
| AVX2 intrinsics for the shard check | No faster than the two plain loops |
| Demand loads instead of prefetches | 3 to 14% slower than both together on Zen 3 |
| Prefetching a second bucket for every key; two buckets ahead for displaced keys | Up to 38% slower; up to 8% slower |
| Prefetching one key in 3, 4 or 8 first, to start more page walks | Slower |
| Prefetching wide rows from inside the `fm` kernels | About 8% more time for rows and kernels on Zen 5 |
| Sweep steps of 64, 128 and 512 keys instead of 256, with 80 sparse slices | 19.4, 15.6 and 11.9 ns against 12.7; with dense ones, 512 loses 19% |
| Commit groups of up to 30 ms instead of 10 | `pull_push` 60.6-61.8M keys/s against 59.0-60.3, three runs. Not worth the latency. |
| That, larger pull groups, no shedding, fewer reports and one thread for etcd | 55.3-60.3M |

[pull-push.md](pull-push.md) has the resulting rates.
