# Placement by measured capacity

## Problem

Every push waits for every server. Eviction needed 2 s without any answer plus 2 s more, ended at a
restart, and happened once in 10 s. So a server that was slow, but not dead, set the fleet's rate.
`benchmarks/degraded_machine`, one run each on a busy machine, without and with the active coordinator on
the degraded machine. Faults lasted 25 s for 0.1.0 and 60 s now, so a one-time cost weighs more on the left.

| Fault | 0.1.0 | Now |
|---|---|---|
| Slow disk | 23%, 23% | 98%, 99% |
| Slow link | 33%, 32% | 97%, 96% |
| 30% packet loss | 53%, 60% | 95%, 91% |
| Stopped 1.2 s of 1.5 s | 42%, 26% | 98%, 97% |
| Flapping link | 79%, 50% | 99%, 97% |
| Crash loop | 0%, 0% | 99%, 96% |

With 25 s faults, an earlier state of the new code gave 87-97%, and 77% for packet loss with the
coordinator, whose two detections run in sequence. The first crash loop (SIGSTOP, then SIGKILL) gave 0.1.0
95%: the TCP reset reveals the death at once. The fault needs a cut that hides the reset.

## What to measure

| Signal | Verdict |
|---|---|
| The server's own disk or CPU time | Not built: it misses links, and group commit keeps any disk 100% busy. |
| An outlier in the workers' latencies | Not enough. In a saturated healthy fleet the whole queue forms at the slowest server, however slightly slower it is. |
| That outlier, charged with the time that the job loses against its recent rate | Chosen. One second of lost time costs the whole share. |
| Reports from a quarter of the workers instead of most | Written for packet loss, and dropped: keeping the blame for 0.5 s was enough. |
| Hedged staging | Not built; it waits for the new data path. |

A share returns as 1/4, 1/2 and 1, after a probation of 1, 4, 16 or 64 s. That alone cut the cost of a
return at 80% load from 9-20% of the rate to 0-6% (`benchmarks/failover`, three alternating runs), so
snapshot transfers got no pacing of their own.

A server that is slow from the job's start causes no drop. If it stalls the job it is still evicted,
because one interval's commits earn bounded credit; without the bound, a server stopped 80% of the time
held a job at 46% to its end. Otherwise it loses a quarter of its share after 5 s, and again only if the
rate rose. That path has a unit test and no measurement.

## Packet loss from the job's start

With 30% loss at one of four servers from the start, 3 of 16 jobs ended without an eviction, at 31-45
units/s where their compute time allows 80. A trace of the controller's inputs showed two causes:

- The recent rate already included the fault, and its average started at 0, so little time counted as lost.
- Loss delays about half of the workers at a time. The majority condition therefore alternated, and the
  5 s for a partial reduction did not accumulate. Every push would still wait for a smaller share anyway.

The peak rate of one second is no better reference: by an estimate from those traces it gives only 20-30%
of lost time. What separates loss from saturation is that a queue delays heartbeats without leaving gaps
between them. So a server is now evicted if it delays over a fifth of the workers for 3 s, and its
heartbeats or disk writes are overdue for 1% of that time while most machines' are not. This is a trial,
repeated only if the rate rose. Both kinds of trial now correct the average for its start at 0, whose
convergence would count as a rise.

| Real processes, 16 jobs at once | Removed | Seconds from the first shard map: median, maximum |
|---|---|---|
| Before | 13 of 16 | 8.6, 18.4 |
| After | 48 of 48 | 4.1, 7.1 |

Limits: loss from the start that spares the heartbeats does not meet this rule, and a healthy but saturated
server that stalls that often can be evicted once.

## What the simulation found

It now has link bandwidth, retransmission delays and disk speed (`degraded_machine_test`).

| Finding | Before | Change | After |
|---|---|---|---|
| A coordinator in a fast crash loop retook its term at each start | 0% | It lets the others go first | 93% |
| Two connections of one lossy standby made healthy coordinators resign, and a new term forgot who was slow | 38% | All standbys must agree; a new term keeps a probation; the blame lasts 0.5 s | 90% |
| Restarts of a server without replicas bumped the map version faster than a push on saturated links | 0% | Its registration waits longer each time | 25%, of 30% before the fault |
| Rebalancing left a failing server with the only synced replica, and catch-up copied from evicted servers | A gap of 16 s | No rebalancing while time is being lost; current replicas are preferred sources | At most 6.1 s in 60 seeds of overlapping faults |

Not bumping the version for a server without replicas would also cure the third, but changes a safety rule.

Raft keeps a slow leader. With etcd's leader stopped for 150 ms of every 170 ms it led until the job
ended; the store now moves the leadership after about a second of slow writes.

The history check's `overlaps` still stalls for up to 26 s. In the run that was traced, its faults took
etcd's quorum away twice. `overlaps_with_quorum` stalls for under 3 s.

## Memory, disk and descriptors

Servers report what their rows may occupy, and placement treats that as a hard limit. The replicas of a
lost server move only if all fit: no commit is possible otherwise, and a partial move would only fill the
survivors. Open WAL segments counted towards no limit and overflowed a 72 MiB disk, so segments now shrink
with the free space. Refusing excess connections at each server is not enough, because each would refuse
other workers and a worker needs all servers; the coordinator therefore limits admission.
