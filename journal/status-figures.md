# Four figures of the status that were wrong

All measurements are of real processes on one loaded machine, with synthetic input and emulated compute.

## The rate

With 24 workers and units of 1 s, the rate often read 111K for a true 90K. Workers that start together commit together. The
window began at the first commit of one burst and ended at the last of another, so it held five bursts in four seconds.
The excess depends on the width of the bursts: a run with wider ones read 88K to 96K.

| Option | Verdict |
|---|---|
| Align the window with bursts | Needs a definition of a burst; workers drift apart |
| A rate for each worker, between two of its commits | Exact, but needs rules for workers that join, leave or stall |
| **A Hann window** of 4 s, or of four attempts if that is longer | A burst at either end has no weight |

The same job now reads 90.3K to 91.3K for a true 90.9K. In virtual time the error is below 2.5% for units of 0.3 to 10 s and any spread
of the workers' phases. The cost is a lag of half the window. The time left uses the same estimator over half of the elapsed time, in which the longest gap counts
only as long as the second longest.

The first version took the attempts' duration from the scheduler's running mean. A stall of 12 s inflated that mean, and with it the window: after the stall the rate
read 53K, 8K and 28K. It now takes the median of the last nine seconds that had commits.

## `useful_worker_count`

It was the busy workers over 0.8, which says nothing once all are busy. It is now the lesser of two numbers.

1. **The limit.** At most `L` units are in flight, where `L` is the least of the window, the remaining units and the highest in-flight limit of the rest of the job. If
   the shortest run that the scheduler would grant takes `R`, and a unit occupies a worker for `S`, the job needs `L S / R` workers. `S` is summed from commit to commit
   for each worker, so bursts do not disturb it. Before the first commit, one worker is assumed for each run.
2. **The shared resources.** If workers are idle because something else is saturated, the busy ones suffice, as before. Otherwise the fleet can grow until the busiest
   server's processors are full. This is the median of the last nine seconds with commits, so it outlasts a stall, in which the old figure fell from 30 to 1.

| Job | Workers: units/s, estimate |
|---|---|
| 4M rows, units of 2 s, at most 84 in flight | 12: 6.0, **83**. 80: 39.6, **85**. 120: 40.9, **83** |
| 12 partitions, staleness 3, units of 1 s | 8: 8.0, **47**. 48: 35, **39**. 72: 37, **41** |
| 20M rows, units of 1 s, at most 422 in flight | 24: 24.0, **180 to 400**, by the load of the machine; not checked with such a fleet |

The last row is the servers' term. It extrapolates from a utilization of a few percent, which includes fixed costs, and cores that other programs take count as missing.
So it erred low, and rose with the fleet: an [independent check](coordinator-disk-check.md#status) read 84, 325 and 1,855 with 1, 4 and 32 workers. The term now applies from a utilization of 10%. The capacity of the store, the network and the disks is unknown until it is reached. The advice on workers now follows
from this number, so the two cannot disagree.

## Push latency

It was all waiting time over the number of replies, or over 1 without replies: the sum over 24 workers, 105 s after a pause of 6 s. Workers now report answered and
unanswered stages separately, and an unanswered one counts once, with its age. That age first restarted whenever a stage timed out and was sent again, and read 260 ms
after 5 s. It now starts with the server's silence, and reads 10.5 s after a pause of 11 s with units of 1 s.

## Rebalancing

A move leaves a shard with one synced replica in the map, so it was counted as under-replicated, and health went from `healthy` back to `degraded` after every repair.
But a move starts from two synced replicas, the retired one keeps the earlier commits, and the new one stages the later ones. Such shards are now `moving_shard_count`, while
all three servers are live and the map has not changed for another reason. A new coordinator does not know why a move began, and counts it as under-replicated. `spotps ready`
still waits for moves.
