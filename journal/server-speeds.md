# Replicas in proportion to CPU speed

## Problem

Every push waits for every server. On 24 machines the mean server was 70% busy while the one beside the
active coordinator was at 92%, and cloud machines of one size differ by a factor of 2. The only
[remedy](degraded-servers.md) was a trial that took a quarter of a server's replicas after 5 s of very late replies.

## Options

| Option | Verdict |
|---|---|
| A benchmark at each server's start | Not built. It misses the coordinator, etcd and other tenants, and servers that start together on one machine would measure each other. |
| The server's own CPU time | Not enough. In that run it differed by about 20% between servers, and the limiting one was below the mean. |
| Own CPU time over own plus idle time, under the job's load | Chosen. |
| Speeds in the commit log | Not built. Each server remembers its own and reports it in its hello, which needs no stored format, and a restart, perhaps on another machine, forgets it. |

A speed is work per unit of utilization, relative to the mean. Work is a server's replicas plus the shards whose pulls
it answers; the equal weights are a guess. Placement divides replicas and read preferences by the speed. They move
only for a server that is 60% busy and a fifth slower than assumed. At the seal any difference counts, because the
next job's first map is free.

## On the fleet

The first estimator divided replicas by the mean utilization of 2 s. Workers shift pulls away from a busy server, which
then looked fast: in a long job on 8 servers, the slowest ended up with 21 of 96 replicas, and one job of three moved
replicas four times in 30 s.

These are units/s from second 7 to second 33 of a job on [24 saturated servers of 2 cores](degraded-fleet.md#method).
Their speeds range from 0.57 to 1.33 by themselves. The slow server has one core.

| Estimator | Equal machines | One slow server |
|---|---|---|
| None; a trial takes a quarter of the slow server's replicas | 3,120 | 2,720, 2,760 |
| The first, at 3fa9c10 | | 3,120, 3,160 |
| The same with pulls counted; never committed | 2,450 over 110 s | |
| Quartiles of samples of 0.5 s | 3,350 | 2,930, 2,810 |
| The same with paced checkpoints and grouped pulls, on other machines, at a0619dc | 3,470, 3,610 | 3,280, 3,280 |

Counting pulls alone was a loss. A server that writes checkpoints is busy and sheds pulls, so it looked slow twice, and
20 to 50 shards moved every 7 s. The bias had damped that noise. A speed now changes only as far as three quarters of the
samples agree. Replayed on a recorded job, the first 2 s lower the highest relative load from 1.76 to 1.29, and 10 s to 1.23.

In these short jobs the first estimator beat the quartiles, probably because it moved replicas once and they did so two or three
times. In a long job the quartiles moved ten shards every 25 s, and one estimate of 1.6 gave a server 20 replicas. So a later
estimate now needs 10 s of samples and a difference of 30%, and a speed rises by at most a quarter at a time. One job
of 95 s, at 78% load, then moved replicas once for speeds. The slow server was not measured again.

## On one machine

No gain in the rate was measured there. In the simulation, which has no CPUs, a server that reports twice the
utilization goes from 8 replicas to 4 and keeps 4 across a failover.

With real processes, one of four servers had one core and the others two, under an integer job of 50,000 keys
per unit. On an idle 32-core machine, six jobs each trained for 13.3 s (12.3-13.5) before and 13.0 s
(12.9-13.4) after. I expected a speed of 0.5. It was 0.85 to 0.92, and nothing moved during a job, probably
because workers send their pulls to the faster replica. On a machine with a load average of 40 to 80, the first
move came after 5 s, and the speed then fell in steps to between 0.35 and 0.64; the times there were too noisy
to compare. Each step costs a map change, because a server's fixed costs do not shrink with its replicas.
