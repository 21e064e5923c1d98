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

## Not tried

- Built-in models on real input, and so the shared last parts and the longer runs of `dcn`. Those changes were only read.
- Fleets of over 24 workers, where a probe can have 64 or 512 backups.
- A slow server that restarts so quickly that it keeps its replicas. Its recovery still excuses it.
- A hung disk at the full backoff of 7.2 s while most disks stall too. By the code, the two allowances add up to over 10 s.
- Probations that end for room again and again, for a server that is slow only under load.
