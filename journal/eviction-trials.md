# An eviction for slowness must pay

## Problem

[The scores](server-scores.md) blamed whichever server the job waited for, and nothing checked that an eviction had helped. On 24 machines, equally slow disks caused
[20 evictions](bugs/equally-slow-servers-are-evicted.md), one slow zone caused 25, a [power loss](bugs/recovering-servers-are-evicted.md) six, and the deep night [five without a fault](bugs/healthy-servers-are-evicted-at-peak.md).

## Decision

| Part | Rule |
|---|---|
| One verdict | At most one in a second, against the machine with the highest excess. It covers the whole zone if most of that zone's machines are slow or on probation, and half of all machines remain. |
| Trial | A verdict has paid once all replicas are synced, 2 s have passed, and the rate since exceeds the rate during the waits by an eighth. |
| Backoff | Until then each eviction doubles the excess that the next needs: 0.9, 1.8, 3.6 and at most 7.2 s. It halves each minute, and survives a failover. Lost and unreachable servers need no excess. |
| Common work | A server reports its recovery, the bytes behind which its WAL waits during a checkpoint, and its disk's speed. It is excused while those bytes explain the wait at half of the median speed. The waits for it are subtracted from those for the others. |
| Common stalls | A delay or a score counts beyond twice the median machine's peak of the last 5 to 10 s. A peak counts up to 1 s. |
| Outages | Nobody is scored while a shard has no synced replica on a live server, and no failure counts until the next commit. |
| Probation | A slow link or disk looks healthy without load, so the first probation for slowness is 16 s instead of 4 s. The return, with a quarter of a share, is the test: any verdict during it evicts for 64 s. A probation ends early only for a lack of machines or of room. |

This replaces four rules: one eviction at most while most heartbeats are late, a probation of 64 s in that state, no intermittent server in that state, and a whole share for evicted servers while half of the machines are reduced.

| Option | Verdict |
|---|---|
| Excuse a checkpoint while the disk writes half as fast as the server's own WAL recently did | Failed. That rate falls with the job's, so a disk of a twentieth of the speed kept the simulated job at 48% and 77%. Only the other disks show what is normal. |
| Leave an excused server unscored, and charge the others as usual | Failed in one of five runs on real processes, with 4 evictions. In the trace of another run, a server was charged 0.7 s for time that its peers' checkpoints had cost. |
| Forget a peak 10 s after it | Replaced by two periods of 5 s. In the same trace an excess jumped by 0.5 s without any blame, probably because the peaks had expired together. |
| Reduce a returning server by quarters, like any other | Failed. A slow zone kept 76% of the simulated rate instead of 80%, while three verdicts searched for its share. |
| A fixed pause after an eviction that has not paid | Not built. A second hung disk would stop the job for that long, unless it had an exception. A higher threshold lets a severe fault through sooner. |
| Undo an eviction that has not paid | Not built. It would add the same copies again, and two slow machines would keep each other. |
| Probe an evicted server with large messages | Not built. It would test the link without costing the job anything, but not the disk, and needs new traffic between all workers and servers. |

## Cost

`degraded_machine_test`, in virtual time, with seeds 2 to 4:

| Fault | Rate before | Rate after | Longest gap before, after |
|---|---|---|---|
| One slow disk | 92% to 93% | 91% to 93% | 1.1 s, 1.1 s |
| One machine with 30% loss | 91% to 94% | 91% to 95% | 1.5 s, 1.5 s |
| One slow link | 91% to 92% | 88% to 92% | 0.5 s, 0.3 s |
| Overlapping faults of up to half of the servers; the mean of 15 other seeds | 51% | 44% | 5.8 s, 5.0 s |

With seed 1, the slow link's first eviction comes at the same moment as before. Its return costs more, because its share grows in steps of 4 s.
The overlapping faults last 1 to 20 s, so longer probations only cost there; keeping the whole share for half of the machines gave 48%. Three disks that hang together, on machines of different zones, are evicted within 4 s instead of about 1 s.

A fault that begins on all machines at once can still evict a server or two, before the backoff and the falling normal rate end that. A healthy server that alone stops the job for a second is still evicted, and its trial pays.

## On separate machines

One integer job ran on 24 servers in three zones, with about 800 workers and 2,500 units/s.

| Fault | Result |
|---|---|
| All disks slow for 30 s | No eviction |
| None | One server took up to 376 ms per push against a median of 23 ms, and lost a quarter of its share |
| One zone's links at 200 Mbit/s for 30 s | About 430 units/s throughout. Three single servers were evicted, one of them in another zone, and [never the zone](bugs/slow-zone-is-missed-after-other-faults.md) |
| One zone's disks slow | The zone was evicted within 2 s |

A score for each zone was tried and [reverted](review-of-evictions-0.6.0.md#the-zones-scores).
