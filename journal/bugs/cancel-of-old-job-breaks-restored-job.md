# Cancelling the old cluster's job deletes files that the restored job needs

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_shared_files.py::test_cancel_leaves_the_files_of_the_other_cluster`

The old submitter deleted the file list, and 30 replacement workers of the restored job could not join.

**Cause:** A submitter asked only its own cluster whether its job had been replaced. The file list, the copies of the input and the copy of
`--validation` have the same names in both jobs.

**Fix:** `remove_ended_job_files` is the one clean-up after a cancellation or rejection. It removes nothing unless the log confirms the end, and keeps
the shared files if a marker, a snapshot or the job's own ancestry shows a related job that this cluster has not ended. The loser of two simultaneous
restores removes only its marker.

**Cost:** After such a cancellation the shared files stay until a publication, or until the user deletes them.
