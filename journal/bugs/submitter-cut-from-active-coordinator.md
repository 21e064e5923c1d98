# A submitter that reaches only the standbys times out, and cannot export

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the coordinators
- **Test:** `tests/cluster/jobs/test_job_end_faults.py::test_submitter_that_cannot_reach_the_active_coordinator_exports`

The standbys redirected the submitter to the active coordinator until `--outage-timeout-seconds` had passed, and the job stayed
sealed. They reported redirected servers and workers, so that the active coordinator could resign, but no submitter.

The active coordinator now resigns if a submitter has been redirected for 10 s and no submitter has reached it in that time. A
submitter that waits for a slow etcd does reach it. The requests of `status` and of the dashboard do not count.

**Cost:** such a cut causes a failover, at most once a minute for each coordinator. One more field in a standby's ping.
