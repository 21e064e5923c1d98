# A worker that misses the end of a successful job exits with 1

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** a tester
- **Test:** `tests/cluster/jobs/test_job_end_faults.py::test_worker_that_misses_the_end_exits_with_the_outcome_of_its_job`

A worker was paused until its job was exported and the next one had started. Its hello was refused with "job ... has ended", which
did not name the outcome, so it exited as after a failure.

The refusal now says whether the job was exported, and the worker then exits with 0. After a cancelled or rejected job it still exits with 1.

**Cost:** one more field in a refusal.
