# A job near the limit of its specification writes snapshots that no command can restore

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_replaced_job.py::test_job_with_the_largest_specification_is_restored`

A job of 4,096 tables wrote snapshots, and each restore exited with 1: the specification had 856,610 bytes of at most 786,432.

**Cause:** `Restore` counted against the limit of a new job, and repeated every table's name.

**Fix:** The limit excludes `Restore`, and leaves 32 KiB for what the restoring command adds. `Restore` has the row counts of only the 256 largest
tables. The job's state keeps one copy of the totals, and a resume does not send `Restore` again.

**Cost:** The check that a restored model fits the servers omits further tables. A snapshot of over 2^20 blocks is still refused, now without harm to
its job; that was not run.
