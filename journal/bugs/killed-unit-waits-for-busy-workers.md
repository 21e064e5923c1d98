# A killed worker's unit waits until another worker finishes its own

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc`: `LostUnitIsNextOnALiveWorkerInTimeWhileAllWorkersComputeLongUnits`, `KilledUnitMovesInTimeWhileAllWorkersComputeLongUnits`
- **Known issue:** If every worker is in a unit that lasts over 10 s, a lost or hung worker's unit has a new owner within 10 s, but starts only when one of those units ends.

A unit was granted only to a worker that was about to be free. With 25 s units and five busy workers it had no owner
for 11 to 23 s, and a backup waited in the same way. Five seconds after the fault, either is now leased to the
worker that should finish first, as its next unit. The lease moves to any worker that is free sooner, so it never delays
the start, and `max_reassignment_seconds` still ends only there. A run with input had an owner already, its reader.

It cannot start sooner, because a client's computation cannot be interrupted; so the original script, which measures the
start, cannot pass. `KilledLongUnitIsTheNextToStartAndASpareStartsItAtOnce` shows that it starts as soon as the
first 25 s unit ends, or within 0.5 s on an idle spare. A spare costs one worker for each simultaneous loss: 20% of five
workers, or 0.125% of 800.

**Cost:** if the owner and another worker finish within a round trip of each other, both may compute the unit.
