# A worker that stalls between two units holds its next unit for 20 s

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the core
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc::UnitsOfAWorkerThatStallsBetweenUnitsMoveInTime`, `tests/unit/scheduler/faulty_workers_test.cc::UnitMovesInTimeAfterASecondStallBetweenUnits` (expected to fail)
- **Known issue:** A worker that stalls between units soon after an earlier long stall holds its queued unit for about 20 s.

A Python loop blocked between `push()` and `next_unit()`, with units of 4 s and one other worker at 30% speed. Its queued units
started elsewhere after 20 s, and after up to 50 s with `--data`. A queued attempt had the deadline of a computation, which follows
the fleet's longest units.

**Fix:** a worker whose attempts have all been queued for 5 s is stalled, whatever the units' length. The tester's script now
measures at most 7.9 s, and 8.4 s with `--data`. As after any fault, the worker is tried again after a backoff of up to 5 s, and each
such unit moves in the same way.

**Still open:** the limit follows the worker's recent gaps, and a first stall of 15 s counts as one. After a second stall, a tester's units waited 19.8 to
21.3 s. The tester's cluster test passed in 6 of 6 later runs, so the test is simulated; it measures 19.9 s. A cap of about 7.5 s on the limit is left to try; healthy loops with longer gaps would then lose their queued units again.

**Cost:** a loop that [unexpectedly](gap-between-units-starves-oldest-unit.md) spends over 5 s between units loses its queued unit and its assigned input, which is read again.
