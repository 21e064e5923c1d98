# A killed worker's unit waits until another worker finishes its own

- **Status:** open
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc`: `KilledUnitMovesInTimeWhileAllWorkersComputeLongUnits`
- **Known issue:** If every worker is in a unit that lasts over 10 s, a lost or hung worker's unit waits until one of them ends.

A unit is granted only to a worker that is about to be free. With 25 s units and five busy workers it had no owner
for 11 to 23 s; it is the next unit of the first free one. A backup waits in the same way. A client's computation
cannot be interrupted, so only an idle spare could start it sooner. Giving it an owner within 10 s is not yet
tried.
