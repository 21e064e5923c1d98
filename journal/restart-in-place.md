# Restart in place, with log-only replicas

## Problem

A commit needs every replica, so a server that died was replaced within a second. Its replacements copied all its shards, and after
its return rebalancing copied them back: twice its rows over the network and onto disks, for a process that was away for 1 s.

## What a returning server lacks, and where it can get it

| Option | Verdict |
|---|---|
| Stop the commits until it returns | Not built: a restart that loads gigabytes takes far longer than 2 s. |
| Commit with one copy meanwhile | Not built: it breaks P3. |
| Copy the rows that have changed since its index | Not built. It is bounded by the shard's size, which slices are not. But the other replica would need the last change of each row across merges, and a third server must still store the slices for P3. |
| Fetch the slices from the server that has stored them | Chosen. A replacement already stored slices until its copy arrived, so "log-only" is only a deferred copy, and needs no new safety rule. |

The returning server stays retired while it loads its files and fetches. It takes no stages until it has reached the log's tail, so it
collects no backlog and delays no push. One map change then gives it all its replicas back.

The fetch and the copy of rows are independent, and neither waits for the other. A fetch is answered within a round trip, and a copy
starts only after a round of queries, so slices win wherever they exist. A replica that has lost every source of slices copies rows.

## What P3 rests on in each state

A has restarted, B is its partner, and C is log-only.

| State | Commits before A's loss | Later commits | If one more disk is lost |
|---|---|---|---|
| A is away, or fetches | A's disk, B | B, C's slices | B's: the job waits for A, and C copies from A and applies its slices. C's: B is copied. A's: B is copied. |
| A has its replica back, and no checkpoint yet | A's disk, B | Until the change B and C, which is retired; then B and A's WAL | Fetched slices are only in A's memory, so C keeps them until A is synced. |

If A is gone for good, the loss of B is a second disk loss, as before. The wait only prolongs the time in which that is fatal.

A retired replica with unapplied commits used to install a snapshot, so that a shard which moves away and back cannot get stuck. C would
then have copied the shard after all. It now does so only if the shard has no synced replica, which would be the better source.

## How long to wait

Most spot servers never return, and a fixed minute would make their shards wait ten or more times as long as the copy takes.

| Rule | Reason |
|---|---|
| 1 s for every 8 MiB, up to 60 s | The wait is a fixed multiple of the copy that it can save. Small tables behave as before. The constant is a choice, not a measurement. |
| 10 s if connections to the machine time out | A dead process leaves a machine that refuses connections, and a revoked machine is silent. The price is that a slow reboot copies shards. |
| None after a drain or a notice | `server --spot-notice` is new for this. |
| None while any server drains | Nothing moves until all shards are synced, and a notice leaves as little as 30 s. |
| Until the slices take the stage budget | They stay in memory. Reading them back from the WAL would lift that limit, and was not built. |

Log-only slices do not count against `--staging-budget` or the WAL's limit, even after the wait has ended: otherwise its end would stop
the grants until the copies had finished.

One slice used to retain its whole WAL segment, with the slices of all other shards. Among 24 servers, a minute of one log-only replica
would have retained about 24 times its own bytes. The slices of stalled replicas now go to a stream of their own, for a second fdatasync
in parallel while there are any.

## Measurements

`benchmarks/scarce_resources --rows 2000000 --clocks 420 --disk-mib 2000 --workers 3 --steady-seconds 10 --faults restart late-restart lost-disk`:
128 million parameters on four servers, at 0.51M keys/s. One run, with all processes on 3 cores of a loaded machine, so the rates are rough.
The sums were exact.

| Fault | Until settled | Rate | Shards copied | Longest gap |
|---|---|---|---|---|
| Restart at once | 4.0 s | 80% | 0 | 0.2 s |
| Restart after 20 s | 27.5 s | 88% | 0 | 0.3 s |
| Restart on an empty disk, which copies as every restart did | 6.6 s | 98% | 24 | 1.4 s |

The 20 s of slices, about 1.3 GB, were five times the server's rows, and fetching and applying them took 7 s. At this size the copy is
therefore no slower. The log pays when a server's rows exceed what it receives during its absence.

Simulation seeds 4,001 to 8,000 pass, with over 3,000 log-only replicas. Releasing their WAL segments early fails at seed 4,800.
