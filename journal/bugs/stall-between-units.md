# A worker that stalls between two units holds its next unit for 20 s

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the core
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc::UnitsOfAWorkerThatStallsBetweenUnitsMoveInTime`

A Python loop blocked between `push()` and `next_unit()`, with units of 4 s and one other worker at 30% speed. Its queued units
started elsewhere after 20 s, and after up to 50 s with `--data`. A queued attempt had the deadline of a computation, which follows
the fleet's longest units.

**Fix:** a worker whose attempts have all been queued for 5 s is stalled, whatever the units' length. The tester's script now
measures at most 7.9 s, and 8.4 s with `--data`. As after any fault, the worker is tried again after a backoff of up to 5 s, and each
such unit moves in the same way.

**Cost:** a loop that [unexpectedly](gap-between-units-starves-oldest-unit.md) spends over 5 s between units loses its queued unit and its assigned input, which is read again.
