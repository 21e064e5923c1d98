# The cancellation of a job's predecessor hides the restored job's snapshots

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_shared_files.py::test_cancel_of_an_ancestor_does_not_discard_the_job`

Job B restored A on a second cluster, and A was cancelled on the first. After the loss of the second, the command trained from unit 0 on the first.

**Cause:** `has_job_ended` compared the original job IDs, so the end of an ancestor counted for its descendants.

**Fix:** It asks for the snapshot's own job. A restore on another cluster leaves a marker with its job ID, and that job's end then counts instead.

**Cost:** One more write in each restore. A job that was cancelled without its submitter is still restored on a cluster that never had it.
