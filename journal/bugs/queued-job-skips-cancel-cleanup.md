# A cancelled job's submitter leaves its files if another job has started

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_shared_files.py::test_cancelled_job_removes_its_files_after_another_has_started`

The submitter exited with 5, and left its snapshots and the copy of `--validation`.

**Cause:** The clean-up preceded the step that recognizes the coordinator's refusal as a cancellation.

**Fix:** It follows that step, and asks the log how the job has ended.

**Cost:** None.
