# Just after a failover, a published command can end an attached submitter's job

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the fixes to jobs
- **Test:** `tests/cluster/jobs/test_published_jobs_end.py::test_exporting_submitter_keeps_its_job_across_a_failover`

A remaining case of [the repeated command](published-command-ends-attached-job.md), in 1 of 9 runs, and in 4 of 5 with eight repetitions at once. A new
coordinator did not know the holder of the job's lease, and after 5 s granted the first request.

**Fix:** the lease is gone. [The log records the output](../job-record.md) of the last command that resumed the job, and only that output ends it.

**Cost:** if that command dies, the job stays sealed until it is repeated or the job is cancelled.
