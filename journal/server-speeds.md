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

A speed is replicas per unit of utilization, relative to the mean. Placement divides replicas and read
preferences by it. Samples of one second varied by 20% in that run, so replicas move only after 2 s of
measurement, and only for a server that is 60% busy and a fifth slower than assumed. At the seal any difference
counts, because the next job's first map is free.

## On the fleet

Three runs of 3e9 generated rows had steady rates of 132, 129 and 112M examples/s. The first two moved replicas
once. The third moved them four times in 30 s: workers shift pulls away from a busy server, which then looks fast
and gets more replicas. In a long job on 8 servers, the one with the slowest pushes ended up with 21 of 96. Later
estimates now need twice the change of the first. That bounds the churn, and was not timed by itself; the bias
remains, and counting the pulls that each server answers should remove it. Without speeds, two other sets of
machines gave 116 and 103M, so the gain is probable but not isolated.

## On one machine

No gain in the rate was measured there. In the simulation, which has no CPUs, a server that reports twice the
utilization goes from 8 replicas to 4 and keeps 4 across a failover.

With real processes, one of four servers had one core and the others two, under an integer job of 50,000 keys
per unit. On an idle 32-core machine, six jobs each trained for 13.3 s (12.3-13.5) before and 13.0 s
(12.9-13.4) after. I expected a speed of 0.5. It was 0.85 to 0.92, and nothing moved during a job, probably
because workers send their pulls to the faster replica. On a machine with a load average of 40 to 80, the first
move came after 5 s, and the speed then fell in steps to between 0.35 and 0.64; the times there were too noisy
to compare. Each step costs a map change, because a server's fixed costs do not shrink with its replicas.
