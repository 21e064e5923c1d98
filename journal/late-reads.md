# Moving late reads

## Problem

`tools/check-history --scenarios splits --seeds 2` missed P4 in three of three runs: a hung read was not repeated within
13 s, and shuffled input stalled for 10.7 s. A failover was the suspect, and was one cause of eight.

| Cause | Change | Commit |
|---|---|---|
| No read moved during a warm start, whose end also discarded the read times. | Reads move at any time. | 01f56f0 |
| A request that timed out counted as progress. | Only bytes and responses count. | 01f56f0 |
| A successor restarted a slow read's deadline. | Each report has the time that each read has waited. | 01f56f0 |
| A late read had to outlast its units' compute time, which a move neither adds nor saves. The timeout grew with the faulty reads' spread, and did not exist before a read had finished. | 3.3 to 5 s beyond the expected time, or else beyond the last ready run. | 01f56f0 |
| A read that moved before its deadline, or lost its worker, waited for an idle reader. | An interrupted read is assigned at once. | 75602a9 |
| A lost shuffled split was cut into 25 parts for one worker, each of which read all of it. | Overdue units are not cut. | 75602a9 |
| The oldest units waited for the scan of later ones. | An opening waits only for older ones. | 75602a9 |
| A successor knew no read time, and so cut short parts. | Adopted reads give the first estimate. | aad3d0a |

| Commit | Seeds | Runs that pass | Slowest repeated read; reassignment; stall of the oldest unit |
|---|---|---|---|
| 01f56f0 | 2, 3 | 2 of 6 | Over 13 s; 7.7 s; 13.4 s |
| 75602a9 | 2, 3 | 6 of 6 | 3.7 s; 8.2 s; 6.4 s |
| dfd6f0e | 2 | 3 of 3 | 4.1 s; 8.1 s; 9.2 s, at a load average of up to 170 |
| Just before aad3d0a | 1, 4, 5, shuffled only | 3 of 3 | 2.7 s; 5.5 s; 6.4 s |
| 8b5a93f | 2, 6 | 6 of 6 | 8.6 s; 9.0 s; 4.5 s |
| Just before 9ab2a21 | 2 | 3 of 3 | 4.0 s; 6.9 s; 4.0 s |

## A slow worker or a slow store

Repeating a read helps only if its worker is the cause. So one worker's late reads are repeated as a probe, and the other
late reads only once a probe has finished first. A hung read is always repeated.

- **Any read that finishes during the delay shows that the store is fine.** That was the rule up to 69c115e. With 15 file
  servers, reads from the other 14 vouched for the saturated one, and the repeats piled onto it:
  [one-core-workers.md](one-core-workers.md).
- **A read without a ready run after 3.3 s is late.** A healthy shuffled job then read 3 to 5.5 times its input, not twice.
  Until a read has finished, time in which the worker uses an eighth of a core no longer counts.
- **A read that is late stays late.** Reads were repeated just as their long download had ended.

## Limits

A read that takes longer than its workers live seldom finishes, however promptly it moves: shuffled input with
`--input-memory-mib 16` took 5 to 23 s for a read in a scenario whose workers live 13 s. If a worker and the coordinator
fail together, the successor reads that worker's splits in input order, since it cannot tell them from unassigned ones.

A moved split waits for its new worker's memory, behind that worker's older units. That is the probable cause of a miss in
`paused_splits` (seed 2, bound 3, at ba87f45), whose budget holds one split: the hung read of object 41 was not repeated for 13 s,
while the oldest units were in objects 8 to 19. Exempting such reads from the budget was rejected, because each keeps its memory
until it is trained.
