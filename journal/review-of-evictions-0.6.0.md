# Review of eviction trials and of the scheduler's changes

An independent test of [eviction trials](eviction-trials.md) and [slow worker links](slow-worker-links.md), on real processes in network namespaces, with an integer job and emulated computation.
Each fault ran at the same time on the builds before and after those changes, on three cores of a machine with a load of 100 to 300. Each figure is one run unless it is a range. No run checked the model's sums.
Unless stated, there were six servers and 12 workers, which commit 60 units/s.

## Bugs

| Fault | Before the changes | After | With the fixes |
|---|---|---|---|
| [A slow disk writes the first checkpoint](bugs/unknown-disk-speeds-excuse-slow-disk.md) | Evicted after 1.7 s | Not within 40 s; 10 units/s | 1.8 s |
| The same, 12 s after all disks stalled for 0.3 s | 1.6 s | With the first fix only: 7.8 s, 9.9 s and not within 20 s | 1.4 to 1.7 s |
| [A restart on a slow disk](bugs/recovery-excuses-slow-server.md) | 4 to 6 s | 22 to 25 s | 3.4 s |
| [Two slow links](bugs/second-slow-link-holds-the-fleet.md) | 26 to 53 units/s | 22 units/s | **Open:** 17 to 42 units/s |

## No bug found

| Fault | Before the changes | After |
|---|---|---|
| One slow disk, also in a checkpoint after the others have written theirs | Evicted after 1.5 to 1.6 s | 1.6 to 1.7 s |
| One machine with 20% packet loss | Evicted after 4.1 s | 3.3 s |
| A server's link is down for 0.6 s in every 2.6 s | Evicted after 1.6 s | 3.6 s |
| Five of eight disks hang, each 1.5 s after the previous eviction | The fifth stopped the job for over 22 s | Longest gap in commits 1.7 s |
| Three slow disks, of eight or nine servers | Longest gap 1.5 to 1.6 s | 3.6 to 4.0 s, the cost of one verdict at a time |
| A failover and a hung disk 1 s after an eviction | Longest gap 2.7 s | 2.8 s |
| Both of two servers stop for 12 s | 11 attempts revoked | None |
| Three servers with saturated links, 24 workers | 76 to 82 units/s; 0 to 62 attempts revoked | 80 to 81; 0 to 85 |
| Three saturated disks, 24 workers | 45 to 46 units/s | The same. In one of two runs, up to 11 workers were briefly reported as slow; one attempt was revoked. |
| Four workers' links are slow for 3 s in every 6 s | 38 units/s | 42 |
| Ten of 12 workers behind slow links | 24 units/s | 25 |
| Workers of 1 and 8 threads, with 10,000 keys per unit | 89 units/s | 89. The larger workers did not raise the rate, so this shows little. |

No run stopped for want of a synced replica.

## The zones' scores

A later test ran [the zones' scores](bugs/slow-zone-is-missed-after-other-faults.md) in the simulation only: six servers in three zones, links at 80% of their capacity, 18 workers, and 30 s after each fault.
**They evicted zones wrongly, and were reverted.** Each cell counts the seeds, of six, that evicted a zone's number of servers, and gives the mean rate's range over all six, relative to the normal rate.

| Fault | Without the scores | With them |
|---|---|---|
| All links 3 times slower, one zone's another 1.3 times | 0; 40% to 43% | 1; 31% to 43% |
| All links 4 times slower, one zone's another 1.3 times | 1; 23% to 32% | 5; 23% to 31% |
| The same with 12 servers and 36 workers | 1; 24% to 30% | 5; 22% to 30% |
| All disks at 1/20 of their load, one zone's at 1/26 | 1; 11% to 14% | 5; 11% to 14% |
| All links 6 times slower, one zone's another 1.3 times | [5](bugs/slightly-slower-zone-is-evicted-in-a-slow-fleet.md); 15% to 21% | 6; 15% |
| Two zones; all links 4 times slower, one zone's another 1.3 times | 6; 18% to 19% | 6; 15% to 17% |
| Two zones; one zone's links 3 times slower | 0; 51% to 53% | 6; 66% to 68%, with all replicas in one zone |

The verdict assumed that the other zones would keep their part of the last minute's rate, which is false when they have slowed down too.
No small fix is certain: the other zones' bytes and waits look the same whether they have spare capacity or not.

With the scores, nothing was evicted in three to six seeds of each of these:

- Equal zones with saturated links, with links 2 to 6 times slower, or with disks at 1/5 or 1/20 of their load.
- One zone's links 1.3 to 2 times slower, or with 10 or 30 ms more delay. With two zones, one or both 2 times slower.
- Half of the workers lost, 100 ms of delay on all workers' links in place of slow input, or another zone lost, each with a slower or a more distant zone.

A job's end, and a fault at its start, were not tried.

## Not tried

- Built-in models on real input, and so the shared last parts and the longer runs of `dcn`. Those changes were only read.
- Fleets of over 24 workers, where a probe can have 64 or 512 backups.
- A slow server that restarts so quickly that it keeps its replicas. Its recovery still excuses it.
- A hung disk at the full backoff of 7.2 s while most disks stall too. By the code, the two allowances add up to over 10 s.
- Probations that end for room again and again, for a server that is slow only under load.
