# The submitter of a cancelled job exits with 1 if the next job has started

- **Status:** open
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/test_publication.py::test_submitter_reports_a_cancel_after_the_next_job_has_started`
- **Known issue:** A submitter that learns of a `cancel` only after the next job has started exits with 1 instead of 5.

The job was cancelled, and another was submitted, while the first submitter was paused. It then exited with 1 and "job A has
ended, and job B has followed it". The Kubernetes manifest retries that status, which would submit the cancelled job again.

The log keeps the IDs of ended jobs without their outcome, so `check_job_id` can only refuse the request. A fix needs the outcome
in the log's state and in the refusal. It was not tried.

**Cost:** none.
