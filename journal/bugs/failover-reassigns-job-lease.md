# Just after a failover, a published command can end an attached submitter's job

- **Status:** open
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the fixes to jobs
- **Test:** `tests/cluster/jobs/test_published_jobs_end.py::test_exporting_submitter_keeps_its_lease_across_a_failover`
- **Known issue:** Within 5 s of a coordinator's restart, repeating a published command can end the export of that job to another `--output`, which exits with 1.

A remaining case of [the repeated command](published-command-ends-attached-job.md), in 1 of 9 runs, and in 4 of 5 with eight repetitions at once. The published model is intact.

A new coordinator does not know the lease's holder, so `request_lease` refuses that one too for 5 s, and then grants the first request. No fix was tried: it was
found too late for one to be tested.

**Cost:** none.
