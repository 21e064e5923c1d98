# The night from files, on the fleet

## Problem

The fleet had run only generated rows, which hid that 0.2.0 read Parquet at 10.5M examples/s.
[benchmarks.md](../docs/benchmarks.md#on-separate-machines) has the method. Each commit below ran on another set of
machines, so differences of 10% between rows mean nothing.

## Steps

| Commit | Had gained | Generated, M/s | Parquet on 25 machines, M/s | Planning, s | What the run showed |
|---|---|---|---|---|---|
| 90c7d68, an eighth of the size | Splits | | 4.8 | 9.2 | Half of the workers' CPU time was in the kernel, while they read 15 s ahead into fresh memory. |
| 6a5e289 | Singletons; 8% in flight | 116 | 69 | 16 | 14 of 50 s were stalls. The window lasted 4 s, as long as a read, and the slow worker held the oldest split for 8 s. URLs were listed one at a time. |
| 21d36d9 | Later splits for slow readers; a window of a third | 103 | 70, warm | 6.8 | No stalls. One server was 95% busy and the mean 58%. Four servers crashed. |
| 3f88a6d | [Placement by speed](server-speeds.md) | 129 | 82 | 6.0-7.7 | The file servers are the limit. |

Planning is about 1 s of listing, 3 s of sampling, mostly page faults, and 2.3 s of search. The export takes a
quarter of the job, at the speed of the submitter's link.

## The crash

Servers died silently, about once in 25 server-minutes, and no test had shown it. The kernel's log gave two
addresses: `validate_keys` on a wild slice, and a mutex at a tiny address, which fits a read just past the end
of `reads_`. The reply to a pull moved `slices_` into the retained pulls while a helper thread still compared its next index
with `slices_.size()`. The threaded test never asked the server to retain a pull. It does now, and ThreadSanitizer
reports the race without the fix. No server crashed in the later runs.

## 200 machines

One fleet gave 80M examples/s at 21d36d9. Another gave 63M at 0c570bb, with the servers and file servers on which
25 large machines had reached 82M, so it misses the 15% target. Its workers waited for 38% of their time even after
a third of them were lost, which cost nothing, and the last 3% of the rows took 5 s. The limit on concurrent reads is the first
suspect: it shrinks when reads slow down, and a one-core worker's read includes its decoding. That is not verified.

With 0.8 silent revocations a second, of random workers, the last commit came 3 s later, but the rate fell below
10M/s three times, for about 2 s each.

## Degraded machines

Every fault kept commits going, and all that lasted a minute missed 85% of the rate, with 72 to 84%. One of 8 servers is 12.5% of the
capacity, and the copies of its replicas take more; between faults the rate was mostly 88 to 98%. Push p99 in the 20 s after a
silent loss was 1.5 s, against 0.6 s before. [degraded-fleet.md](degraded-fleet.md) has 24 servers. In the first attempt, a server with a slow disk
got replicas back twice and was evicted three times; a second eviction now starts a probation of 64 s.

## Emulated compute from remote Parquet

200 workers on 8 cores of a busy machine, for 50 s at 60 times the churn, had an efficiency of 0.996 without input and 0.915 from
600 remote Parquet files. With `--partitions 400 --unit-size 32`, that run read 58 times its input, probably because each
part of a split downloads its row group again. [split-parts.md](split-parts.md) has the fix.

## `fm` in the main job

Its workers wait for 63% of their time. The limit admits about 5 runs, each of the minimum length. At 2% in flight,
which loses too much on pairwise signal, training took 6 s instead of 10. Shorter runs [also lose too much](packed-runs.md#fm).
