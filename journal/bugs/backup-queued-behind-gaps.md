# A stalled worker's unit starts after 18 s if the other workers have short units and long gaps

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the fixes to reassignment
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc::BackupStartsInTimeAmongShortUnitsWithLongGaps`, `tests/unit/client/worker_session_test.cc::ReportsItsRequestsOnlyAfterALongGapBetweenUnits`

Three workers had units of 20 ms and gaps of 6 s, and one stalled. Its units started 18 to 24 s later, or 12 s with gaps of 3 s; 0.3.0 took up to 44 s. Counts were exact.

The scheduler did not measure gaps, so it expected a queued attempt of 20 ms to end at once, and granted a second. A backup then waited for a free position
in another worker's queue, and for that worker's gaps.

**Failed attempt:** a worker started the oldest unit of a clock first, instead of its earliest grant. The tester's script measured 18.7 and 30.1 s.

**Fix:** a worker with long gaps is [granted a unit only while it asks](../spare-worker.md), so it holds none in a gap. After 5 s its input gets a second reader, as before.

**Cost:** a round trip for each unit of such a worker. A first long gap still holds two units until their backups start.
