# After an outage of the store, an advancing job is reported as waiting

- **Status:** fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** the tester of the operator's tools
- **Test:** `tests/unit/scheduler/splits_test.cc::SuccessfulReadEndsTheReportOfRetries`

After an outage of 20 s, `health` stayed `waiting` and `spotps_job_waiting` stayed 1 for over 30 s and 200 commits, as in 0.3.0.
The status named any unit with three faults, and the failed reads of a later split counted until its first unit committed.

**Fix:** reads whose [outage has ended](short-store-outages-pause-job.md) are not reported.

**Cost:** none.
