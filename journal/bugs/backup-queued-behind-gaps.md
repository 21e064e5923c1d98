# A stalled worker's unit starts after 18 s if the other workers have short units and long gaps

- **Status:** open
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the fixes to reassignment
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc::BackupStartsInTimeAmongShortUnitsWithLongGaps` (expected to fail)
- **Known issue:** If custom workers compute a unit in milliseconds but spend seconds between `push()` and `next_unit()`, a stalled worker's unit starts elsewhere only after 3 to 5 such gaps.

Three workers had units of 20 ms and gaps of 6 s, and one stalled. Its units started 18 to 24 s later, or 12 s with gaps of 3 s; 0.3.0 took up to 44 s. Counts were exact.

The scheduler does not measure gaps, so it expects a queued attempt of 20 ms to end at once, and grants a second. A backup then waits for a free position
in another worker's queue, and for that worker's gaps.

**Failed attempt:** a worker started the oldest unit of a clock first, instead of its earliest grant. The tester's script measured 18.7 and 30.1 s.

**Left to try:** at most one queued attempt for a worker with long gaps, and a further position for a backup. The 5 s until the backup and one gap would remain.
