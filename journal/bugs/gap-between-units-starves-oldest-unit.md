# Workers that spend 6 s between units pass the oldest unit around

- **Status:** open
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** a tester of the fixes
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc::FirstGapBetweenUnitsIsNoStall`
- **Known issue:** A worker's first gap of over 5 s between two units counts as a stall. If all workers have one, a unit can wait 35 s for its start.

A regression of [the fix for a stall between units](stall-between-units.md). A queued unit was revoked after 5 s and went to a
worker at the start of its own gap, again and again. With three healthy workers one unit waited 84 s, among 20 to 28
reassignments in 100 s.

**Partial fix:** the limit is now at least 1.5 times the worker's recent gaps (`UsualGapBetweenUnitsIsNoStall`). The same job has 3
reassignments, and a unit waits at most 35 s, against 7 s before the regression. A gap without a recent predecessor still looks like a stall.

**Cost:** after long gaps, a real stall between units is noticed later.
