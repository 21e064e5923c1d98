# A pause and a resume in one batch stop a job's commits

- **Status:** fixed
- **Severity:** 2
- **Area:** Commit log
- **Found by:** a review of the code of 0.6.0
- **Test:** `tests/cluster/jobs/test_control_faults.py::test_job_continues_after_a_pause_and_a_resume_in_one_batch`

A pause starts a term, which aborts every attempt ID of the earlier ones. The scheduler was replaced only if the coordinator looked at it while the job was paused. If both records became durable
before that, it went on granting aborted IDs.

**Fix:** a new term replaces the scheduler. **Cost:** none.
