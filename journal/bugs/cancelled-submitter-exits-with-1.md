# The submitter of a cancelled job exits with 1 if the next job has started

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_publication.py::test_submitter_reports_a_cancel_after_the_next_job_has_started`

The job was cancelled, and another was submitted, while the first submitter was paused. It then exited with 1 and "job A has
ended, and job B has followed it". The Kubernetes manifest retries that status, which would submit the cancelled job again.

The log kept the IDs of ended jobs without their outcome, so the coordinator could only refuse the request. It now keeps the final phase
of the last 4,096 jobs. A submitter that is refused at any step asks for it, and exits with 5 for a cancelled job and 3 for a rejected one.

**Cost:** one byte in the log's snapshot for each ended job, and one more request before such an exit.
