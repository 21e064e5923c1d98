# One large snapshot stops log truncation for the rest of the job

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the coordinators
- **Test:** `tests/simulation/log_size_test.cc::LogWithManyOpenUnitsIsTruncatedAndReadBack`

The snapshot and the history page at one batch exceeded a transaction, and every later try chose the same batch. Both
listed each unit.

Both now store runs of units, and a try that is still too large is followed by one at twice the distance. No test
reaches that retry. The page's new encoding also pays for its checksum: without it, the test that allows 4 bytes for
each unit failed on its small pages.

**Cost:** format: added fields of the snapshot and the page, within version 4 of the log.
