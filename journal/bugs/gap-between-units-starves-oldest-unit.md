# Workers that spend 6 s between units pass the oldest unit around

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** a tester of the fixes
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc::GrantedUnitWaitsForAtMostOneGapBetweenUnits`, `tests/unit/scheduler/faulty_workers_test.cc::FirstGapBetweenUnitsIsNoStall`

A regression of [the fix for a stall between units](stall-between-units.md). A queued unit was revoked after 5 s and went to a
worker at the start of its own gap, again and again. With three healthy workers one unit waited 84 s, among 20 to 28
reassignments in 100 s. A limit of 1.5 times the worker's recent gaps left 35 s, and hid a second stall, so it was removed.

**Fix:** the queued unit gets a backup instead of moving, and the attempt that starts first revokes the other. The worker also keeps
the input that it has read. A gap counts as a fault, and as a reassignment, only if the backup starts first. In the tester's script the longest wait is
6 s, with no reassignment; before the regression it was 7 s.

`FirstGapBetweenUnitsIsNoStall` also counted three reads that move at 3.5 s, long before any gap, because a computation has their worker's only core.
Such a read is slow and not stalled, so it still moves, but no longer counts as a reassignment. The test allows none from the job's start on.

**Cost:** in a loop with gaps of over 5 s, input is read by several workers.
