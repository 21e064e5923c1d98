# The documented alerts are silent for a paused job, and fire on a cluster without a job

- **Status:** fixed
- **Severity:** 2
- **Area:** Commit log
- **Found by:** the tester of the deployment
- **Test:** `tests/cluster/coordinators/test_coordinator_health.py::test_only_an_unfinished_job_counts_as_waiting`

`spotps_job_waiting` was 1 whenever there was a `wait_reason`, which a cluster without a job had and a paused job
lacked.

A paused job now has one. The metric and `health` share one rule: an unfinished job with a `wait_reason` is waiting.
That includes a sealed job until it is exported.

**Cost:** none.
