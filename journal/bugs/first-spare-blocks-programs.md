# The spare of a job's first units doubles short jobs, and blocks programs that need every worker

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of server health
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc::NoSpareDelaysTheFirstClock`

Until its first unit ended, every custom job without `--data` kept one of four workers idle. With four partitions, on real processes:

| Program | 0.4.0 | With that spare |
|---|---|---|
| One thread takes a unit from each of four workers, and then pushes them | 4 s | Stopped after 100 s |
| Each unit waits for the others of its clock | 4 s | Stopped after 100 s |

The spare was released after 60 s. The units had then taken 60 s, so it returned for good. A job of one round of units took two rounds.

**Fix:** before the first unit ends, there is a spare only if the window does not fill the other workers, or the first clock has several rounds and needs no further one.
Deleting that spare was simpler, but reopened [a lost first unit](killed-unit-waits-for-busy-workers.md) for every job.

The new timing showed two older faults in `SlowOrPausedServersCauseFewBackupsOfUnitsWithManyPulls`. A worker whose attempt was revoked during a pull was granted the next unit
while it went on computing, and a backup that lost its race counted as a reassignment. Both are fixed.

**Limits:** in other layouts a unit that is lost in the first round waits for that round. A program whose units wait for each other still blocks if it has a spare, so it needs one more worker.

**An attempt for 0.6.0, not kept:** if a clock has a unit for every worker and all but the spare have overrun theirs, the spare took the missing unit instead of a backup, and the fleet then had no spare.
In the simulation that clock ended, but the next one blocked: the waiting units were late, so the former spare started a backup of one, which waited for partners that had already finished.
Such a program needs a job without backups, which gives up P4. Having no spare in this layout gives it up too, for every job with one partition for each worker.
