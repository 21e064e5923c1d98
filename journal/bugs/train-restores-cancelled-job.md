# `train` with a bucket restores a job that was cancelled after `--restore`

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** an independent test
- **Test:** `tests/cluster/snapshots/test_shared_files.py::test_cancel_after_train_restore_removes_the_snapshots`

This is a regression of [the atomic restore](../atomic-restore.md). `has_related_job` took every predecessor that the log does not know for a job on another cluster, and `train --restore` deletes the log that knew it.
So the cancellation left the restored snapshot, which the next command restored.

**Fix:** `Restore.deleted_job_ids` lists the jobs whose nodes `train` has deleted, through all restores. **Cost:** none.

A predecessor from another `--work-directory` may still run, so its snapshot stays, as the manual says. A marker of the cancellation in that snapshot was not
built: after the cancellation of one of two successors, it would keep a new cluster from restoring the other's work.
