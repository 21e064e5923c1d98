# A killed worker's unit waits until another worker finishes its own

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc`: `KilledUnitMovesInTimeWhileAllWorkersComputeLongUnits`, `SpareStartsALostUnitInTimeWhileTheOthersComputeLongUnits`

A unit was granted only to a worker that was about to be free. With 25 s units and five busy workers it had no owner
for 11 to 23 s, and a backup waited in the same way.

**Partial fix in 0.4.0:** after 5 s the unit was reserved as the next one of the worker that should finish first. That did not start it sooner.

**Fix:** [one worker stays idle](../spare-worker.md) while units are long, and the reservations are deleted.

**Cost:** 20% of five workers, or 0.125% of 800. Fleets of under four keep no spare, and one spare covers one loss at a time; both are stated limits.
