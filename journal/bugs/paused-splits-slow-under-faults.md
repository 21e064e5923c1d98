# A shuffled job with 16 MiB of input memory hardly advances under frequent faults

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the independent check of histories (K27, K37)
- **Test:** `tests/cluster/workers/test_history.py::test_shuffled_job_with_little_memory_finishes_under_frequent_faults` (with SPOTPS_LONG_TESTS=1), `tests/cluster/workers/test_history.py::test_read_ahead_that_is_lost_with_the_coordinator_is_repeated_in_time` (likewise), `tests/unit/scheduler/scheduler_checkpoint_test.cc::ReadAheadThatIsLostWithTheCoordinatorIsAssignedAgain`, `tests/cluster/input/test_reassignment.py::test_scan_with_little_memory_fetches_small_row_groups_whole`
- **Known issue:** With remote input, about 16 MiB of `--input-memory-mib`, and workers and coordinators that fail every few seconds, a read that meets several faults in a row, or lacks CPU time, can take over 10 s to replace.

`tools/check-history --scenarios paused_splits` had reassignments of 10.4 s and 76 s. With
[urgent units](aborted-run-prepared-last.md), its shuffled run, with the bound 1, still did not end in 400 s.
Each part of the split, and each aborted run, costs a scan of all 73 MB of Parquet. There were four causes:

- The small read buffer fetched consecutive row groups side by side, in 1,774 requests of 43 KB, and evicted footers before
  their use. A scan now takes 279 requests, and 1.6 s instead of 7.7 s.
- A worker ran one scan for each assignment, and started it again when a prefix was committed elsewhere. One scan now takes
  along up to 4 MiB of rows for the other assignments.
- An aborted run waited for the full timeout of a next reader that had a fault too. It gets another after 2.5 s, at most twice
  (`AbortedRunGetsAnotherReaderEarlyIfItsNextOneIsSlow`).
- After a failover, a new worker that joined first was assigned what the others held
  (`NewWorkerIsAssignedNothingBeforeTheOthersCanRejoin`).

On five cores of an overloaded machine, the shuffled run then passed twice, in 153 and 157 s, with slowest reassignments of 7.5 and
6.8 s. With only some of these changes they were 9.9 to 25 s, so several faults in a row can probably still exceed the limit.
The bound 3 passed once.

The bound 0, in time order, failed two of three runs: five and three requests on a slow link were not repeated in 13 s, while
the oldest unit never waited over 5 s. Only the second run was examined. Its requests show that the slow link was not the
cause. They read ahead for clock 2 before clock 0 had begun. Their worker was killed within 0.2 s, and the active coordinator
was paused 0.07 s after that. Assignments were not logged, so the next coordinator could not tell such units from ones that were
never assigned. It assigned them in input order: after 13.1 s, which was 13 s before their clock began.

The scheduler's checkpoint now lists the assigned ranges, and is logged at the tick after each new assignment. One second after the
last rejoin, the next coordinator treats those that no worker has reported as interrupted reads. An assignment does not wait for that
record, so one that is lost with its worker before the record is durable is still read in input order.

With the checker unchanged, the bound 0 then passed three of three runs, and the bound 3 its only one. The bound 1 passed once. It failed
while other cluster tests shared its four cores, with reassignments of 13.6 and 26.3 s; that run's cause was not determined, and the shuffled case stays open.

Twelve more runs of the bound 1 had a trace of the scheduler, and ran three at a time on four cores. In each late case that was examined, the unit
met at least two failovers, and usually lost further readers: in the one of 14.3 s, three failovers and two readers. Each new reader needs a whole scan.
The traces also showed runs that two workers had cut differently, whose rests each cost a scan. Neither attempt helped measurably, so neither was kept:

| Variant | Failed runs | Their longest waits |
|---|---|---|
| Unchanged | 1 of 3 | 15.1 s |
| All readers of a shuffled split cut runs at the same partitions | 2 of 6 | 10.1 and 10.4 s |
| Also an early second reader for every run that was aborted before a failover | 1 of 3 | 11.6 s |

One further run never paused its first job, which had read an object before the checker changed it. The checker now changes it before any worker's request is answered.

**Cost:** up to two more reads of an aborted run's assignment, 20 ms before a scan that takes other rows along, and no
assignment in the first 0.5 s after a failover. A job with splits logs up to 50 counter records a second instead of one.

At commit 01325cc6, one run of the bound 1 beside three other clusters on six cores had a reassignment of 16.1 s, and its oldest unit waited 33.2 s. Its values were right.

[Seekable copies](../bounded-rereads.md) do not apply, since the shuffled job reads Parquet. With them, one run of the bound 1 on a machine with a load of 100 to 195 had a reassignment of 23.8 s, and its oldest unit waited 14.3 s.

**In 0.5.0,** the workers' logs of the late cases showed three more causes:

| Cause | Change |
|---|---|
| A worker ran a scan for older units beside one for later units. They shared a prefetch of 2 MiB, and each took twice as long. | The later scan is cancelled, and its units join the older one or follow it. |
| A tenth of the requests lose their connection, and each then waited 25 to 50 ms, with the whole scan behind it. A scan took 2.0 s instead of 1.0 s. | A request whose connection breaks is repeated at once, the first time. |
| A hung read moved three times, each time to a worker whose memory was full of older units, and was repeated after 10.6 s. | Such a worker prepares its first run beyond the budget, so it keeps one run and no reader. |

Three clusters ran the bound 1 together on four cores, at a load of about 140, once for each seed:

| Code | Seed 1 | Seed 2 | Seed 4 |
|---|---|---|---|
| Before | 15.0 s | 10.6 s | |
| The changes, but only a scan of under 4 MiB of rows is cancelled | 11.5 s | 7.9 s | 12.5 s |
| The changes | 9.8 s | 8.5 s | 7.9 s |

In the last row, the workers' input threads ran for 60 s and waited 462 s for a CPU (`schedstat`). A scan needs 0.5 s of CPU time, and alone takes 1.1 to 1.2 s with the store's faults.
An early second reader for every retry that follows a committed unit, which would survive a failover, made `split_ablations` up to 6% slower, and was not kept.

A later run failed with 13.3 s. In the probable cause, a successor assigned the oldest unit as a first read, which gets no early second reader. That read now counts as a retry
(`OldestReadGetsASecondReaderEarlyOnlyAfterAFailover`). These are all runs after the table above:

| Code | CPU of the input threads | Bound 1 | Bound 0 | Bound 3 |
|---|---|---|---|---|
| Without that rule | 8% of their runnable time, at a load of 180 to 220 | 13.3 and 26.2 s | 5.7 s | 9.6 s |
| With it | 5%, at a load of 220 | 29.2 s, and one run that did not end in 400 s | | |
| With it, under `chrt -r 1` on four cores | 32%, measured in the first two | 7.4, 6.6 and 6.2 s | 10.6 s | 3.5 s |

In the run of 26.2 s, scans took 6 to 12 s. In that of 10.6 s, a hung read-ahead met three failovers within 6 s, and the oldest unit never waited over 5.4 s. No run had a wrong value.

At `feab5919`, beside five other clusters on 16 cores, the bounds 1 and 3 passed. With the bound 0, three reads of one slow reader waited 13.0 s, and the oldest unit at most 4.6 s.

**Why no rule ends this for good:** a reader that hangs is known only after a timeout of 2.5 to 3.3 s, a failover takes 0.6 to 1.9 s, and the next reader needs a scan. The scenario faults a worker every 1.5 s and
a machine every 2 s, and always has one faulty reader among six. So any unit can meet three faults in a row, and the checker counts from the first. Only reading every split on several workers in advance would avoid that.
