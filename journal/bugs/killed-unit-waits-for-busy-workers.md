# A killed worker's unit waits until another worker finishes its own

- **Status:** open
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc`: `KilledUnitMovesInTimeWhileAllWorkersComputeLongUnits`
- **Known issue:** If every worker is in a unit that lasts over 10 s, a lost or hung worker's unit waits until one of them ends.

A unit is granted only to a worker that is about to be free. With 25 s units and five busy workers it had no owner
for 11 to 23 s; it is the next unit of the first free one. A backup waits in the same way. A client's computation
cannot be interrupted, so only an idle spare could start it sooner.

`KilledLongUnitIsTheNextToStartAndASpareStartsItAtOnce` shows both in the simulation: the unit starts as soon as the
first 25 s unit ends, or within 0.5 s on a spare. A spare costs one worker for each simultaneous loss: 20% of five
workers, or 0.125% of 800.

Giving it an owner within 10 s is not implemented. A lease in a busy worker's queue would not start it sooner, and
would start it later whenever another worker finishes first. It also needs exceptions to the recall and the deadline
of queued attempts, and `max_reassignment_seconds` would have to end at the start instead of the grant.
