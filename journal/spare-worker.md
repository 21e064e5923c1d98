# A spare worker, and grants on request

## Problem

A computation cannot be interrupted, so a lost unit needs a free worker. With 25 s units on five busy workers it [started after up to 23 s](bugs/killed-unit-waits-for-busy-workers.md).
Reservations gave it an owner after 5 s, but no earlier start. And attempts are granted ahead, so a program with 6 s between its units
[held two of them, and its backups waited behind other such gaps](bugs/backup-queued-behind-gaps.md).

## The two rules

- While the mean unit takes over 8 s and four or more workers are healthy, the one that will be free first is the spare. It takes only aborted units and backups.
  A job without input to prepare also has one until its first unit ends, for at most half of the outage timeout, [if that delays no clock](bugs/first-spare-blocks-programs.md).
  The spare [gives up the input that it holds](bugs/no-spare-with-splits.md).
- A worker whose last gap between units exceeded 1 s is granted a unit only while it asks for one. That costs a round trip for each unit.

The reservations are deleted. Figures are from the simulated fleet, except the last row.

| | Before | After |
|---|---|---|
| Start of a killed worker's unit, 25 s units on five workers | 23 s | At once |
| The same after a silence or a blocked thread, with four threads, or with input | Up to a unit's length | Under 5 s |
| Units that a stalled worker holds, with gaps of 6 s | 2, for 18 to 24 s | 0 |
| Busy workers of 3, 4 and 12, with 9 s units | 3, 4, 12 | 3, 3, 11 |
| `split_ablations` | | Byte for byte the same |
| `scheduling_ablations`: efficiency of the rows "default", "local input" and "bound 0", in nine scenarios | | 22 cells equal, four up to 0.009 higher, one 0.008 lower |
| Real processes: five Python workers with 25 s units, one killed; one run | Over 10 s | 0.0 s |

## Options

| Option | Verdict |
|---|---|
| A spare thread | Not built. It is lost with its worker, and a worker's loss needs as many threads as it had. |
| No spare while two other units are about to end | Not built. It saves something only from about ten workers on, where the spare costs 10% or less, and it trusts a prediction. |
| A spare for two or three workers | Three was built first. It costs half or a third of the rate for the whole job, to save one unit's wait after a loss. This is a choice, and a stated limit. |
| A spare from 3.4 s on | Not built. It would also cover a busy loop in units of 3.4 to 8 s while all workers are busy, at up to a quarter of the rate of such jobs. |
| The spare takes every retry | Failed with input: reads that wait for a computing core are moved, and kept the spare busy. |
| The spare backs up a first unit that seems late | It would be gone after 5 s of every job with long units. It does so only for one that waits for servers. |
| Back up every long unit at 9.75 s on an idle worker | Not built. It is the only way to [replace a busy loop](bugs/known-hung-thread-long-units.md) in time, and it computes everything twice. |

The first unit's spare changed the timing of `BadWorkersThatJoinFirstAreExcludedUntilTheyRecover`, which then failed and showed [an older bug](bugs/excluded-worker-gets-no-unit.md).

## Replaced test

`LostUnitIsNextOnALiveWorkerInTimeWhileAllWorkersComputeLongUnits` required a reservation within 10 s. Its replacement has the same faults, and requires the start within 5 s.
In it, a new worker joins between two kills. Without one, the second unit waits for a computation to end, as it did before.
