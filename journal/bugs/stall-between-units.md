# A worker that stalls between two units holds its next unit for 20 s

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the core
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc::UnitsOfAWorkerThatStallsBetweenUnitsMoveInTime`, `tests/unit/scheduler/faulty_workers_test.cc::UnitMovesInTimeAfterASecondStallBetweenUnits`, `tests/unit/scheduler/faulty_workers_test.cc::WorkerThatStallsBetweenUnitsGetsNoFurtherWork`

A Python loop blocked between `push()` and `next_unit()`, with units of 4 s and one other worker at 30% speed. Its queued units
started elsewhere after 20 s, and after up to 50 s with `--data`. A queued attempt had the deadline of a computation, which follows
the fleet's longest units. The worker also got another unit after each backoff.

**Fix:** once all of a worker's attempts have been queued for 5 s, they get [backups](gap-between-units-starves-oldest-unit.md), and its input
is assigned again, whatever the units' length. A worker whose queued attempt was revoked reports that until it asks for a unit, and gets no work until then.
A limit that followed the worker's recent gaps let units wait 21 s after a second stall. The tester's script for that case now measures 8.1 s.

**Cost:** one more field in a worker's report, and the repeated reads of a loop with long gaps.
