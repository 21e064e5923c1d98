# A check of lost coordinator disks and of the status

A model that wrote none of the code tested [the wait](minority-recovery.md), [the revocation of learners](learner-revocation.md) and [the status](status-figures.md). It used real processes
on 4 cores of a loaded machine, with etcd 3.4.23 and emulated compute.

## Faults within the limits

In a custom job, each of 3,200 units added its attempt ID to its own row, and the workers recorded every answer. Two such jobs ran through 91 random rounds, each of which began by killing all coordinators.

| Rounds | Faults |
|---|---|
| 47 | A joining coordinator, its etcd or both were paused for 4.5 to 8 s. Just after the next acknowledgement all were killed, and one disk became empty, old or corrupt. |
| 23 | One empty, old or corrupt disk, and four random kills during the recovery |
| 21 | Two unmounted disks beside a lagging one, with kills during the wait and the recovery. One or both disks returned. |

All 6,400 acknowledged attempts were applied once, and none of the 340 rejected ones. Nothing committed beside two empty directories, no server exited, and no round needed an operator.
There were 13 revocations. One revoked learner was promoted, and could not register.

Jobs of each of the four releases waited beside two empty directories after the upgrade, and finished with every acknowledged unit once one disk had returned.

## Faults beyond them

| Disks | Result | Decision |
|---|---|---|
| A copy of the survivor, made after `recover` and before a second coordinator joined; two empty | Started by itself, without 20 acknowledged commits. That period lasts until a machine is replaced, and is a likely time for a backup. | **Fixed:** only a sole voter's log without keys needs no operator. A restart in that period now needs `recover` again. |
| One old, one empty, one lagging | Starts by itself. In all three runs a server contradicted the log, and the job paused. | A documented limit. Requiring three logs would stop every power loss that costs one disk. |
| The same, and the empty one is mounted, as the paused submitter advised | The disk joined, and its log, the only one with 8 acknowledged commits, was deleted. | **The advice is replaced:** stop all coordinators, and recover from that disk. That keeps every commit. Retaining the log was not built: a joining member does not inspect it. |
| Three empty | A new cluster, as in 0.4.0 | [Fixed later](bugs/three-empty-disks-start-a-new-cluster.md) |

## Status

| Job | Workers: true units/s, reported median, `useful_worker_count` |
|---|---|
| Units of 3 s | 3: 0.99, 1.00, 36 |
| 6 partitions, staleness 0, units of 0.3 s | 2: 6.6, 6.6, **6**. 6: 18.9, 18.6, **6**. 12: 18.8, 18.9, **6** |
| 5 partitions, staleness 1, units of 0.7 s | 4: 5.9, 5.7, **10**. 10: 14.4, 14.1, **10**. 16: 13.9, 14.0, **10** |
| 1,000 partitions, staleness 1, units of 2 s | 1: 0.50, 0.50, **84**. 4: 2.04, 2.00, **325**. 32: 16.4, 16.0, **1,855** |

The true rates are differences of exact counts over 12 to 22 s. The estimate of the last job was a multiple of its fleet, because an idle server's 1% of a core counted as the cost of the work.
Subtracting an idle load was rejected: its noise exceeds a small fleet's load, and a new coordinator has seen no idle time. The servers' term now applies from 10%, where the fixed cost is about an eighth.
Below that, the estimate is the job's own limit, which the servers may not reach: 1,975 with both 1 and 4 workers, for 2,000 units in flight.

With all servers paused for 12 s, the push latency read 11.8 s, and the rate 0. A new server and a drain left the job `healthy`, with moving shards and no under-replicated one.
The text, `--json`, the progress line and the metrics agreed. Of the JSON fields and metrics that 0.4.0 printed for the same job, only `is_log_provisional` is gone.

Not tried: network partitions, TLS, etcd 3.5, a real power loss, and fleets above 32 workers.
