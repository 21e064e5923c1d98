# A zone behind moderately slow links can keep its replicas

- **Status:** open
- **Severity:** 2
- **Area:** Servers
- **Found by:** a run on 24 server machines
- **Test:** `tests/simulation/slow_zone_test.cc::SlowZoneTest.IsEvictedAfterOtherFaults` (expected to fail)
- **Known issue:** A zone whose slow links still carry over a third of their traffic can keep its replicas. The job then runs at about two thirds of its rate without that zone, or less. Drain the zone's servers.

[On separate machines](../eviction-trials.md#on-separate-machines), one of three zones had links of 200 Mbit/s for 30 s. The rate fell from 2,500 to 430 units/s, and the zone was never evicted.

## Cause

The earlier faults of that job were suspected, but the simulation misses the zone without them too. It evicted a zone whose links carry 20% or 30% of their traffic, and never one with 40%.

1. A server loses time only as far as its own bytes fall, and a saturated link still carries about half of them. So the waits were not severe, and one server lost a quarter of its share, which reset all scores.
   Only an eviction could extend to the zone. The fleet's log agrees: both of its evictions for slowness were for stalls, a reason that no severe verdict gives.
2. After a few seconds the whole queue is at the zone's busiest machine, so most of its machines no longer look slow.
3. During any copy the tolerated progress is a quarter, which the bytes exceed. Meanwhile the normal rate follows the slow one within seconds.

## A reverted fix

Commits `c69a8902` and `60296e06` were reverted, because they [evicted a slightly slower zone when the whole fleet slowed down](../review-of-evictions-0.6.0.md#the-zones-scores).
They gave each zone a score, measured in commits, and evicted a zone if all of these held:

- The job has lost 0.9 s in waits for any of its machines, beyond twice the loss to any other zone. The backoff applies.
- It has lost half as much in waits for most of its machines at once.
- Its rate is below the other machines' part of the usual rate. For a zone that returns, it may instead be an eighth below the rate that the job had without it.

A server counts only while its bytes are below 80% of the usual ones, or 25% while it receives a copy. The usual rates are the higher of the normal ones and their averages over 50 s.
`tests/simulation/slow_zone_test.cc` has the fleet's sequence of faults, and fails without this verdict.

| Setup | Before | After |
|---|---|---|
| Simulation: 24 servers, links of 35%, after slow disks and a slow server | Not evicted within 6 s, with seed 1 | Evicted within 6 s with 16 of 18 seeds; 61% to 66% of the normal rate, where the zone's loss leaves 67% |
| 12 server processes and 48 workers on one machine, links of 18 Mbit/s; 160 units/s without the zone | Never evicted in two runs; 106 and 110 units/s | Evicted after 2.8 s in one run; 166 units/s |
| The same after slow disks, while a server of another zone stays slow | Never evicted in two runs; 95 and 107 units/s | Evicted after 6.8 s in one run, with 149 units/s; never in the other, with 117 |

Seven more runs used drafts with the same scores. Six evicted the zone, after 2.8 to 12.3 s; the slowest had a failover, which forgets the zones' scores.

| Draft | Result |
|---|---|
| Progress relative to the normal rate | It had fallen from 209 to 171 units/s within 2 s, because the zone's workers stopped the job before any server was blamed. The zone stayed. |
| A returning zone is judged like a new one | It got its whole share back, and kept the simulated job at 53% of the normal rate. |
| A verdict also while nothing commits | With 2 of 30 seeds, it evicted one zone when five of six servers were unreachable. |

## What that fix missed

In the two seeds that miss, the job runs at 41% to 45%, but few workers report most of the zone's servers as late. The zone's own workers probably hold the others at the staleness bound.
The waits for most machines then never reach their threshold. A lower one was not tried, because it needs runs that show that equally slow servers stay.
