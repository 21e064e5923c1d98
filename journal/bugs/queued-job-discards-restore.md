# A queued job takes the cluster in the middle of `--restore`

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_replaced_job.py::test_no_queued_job_starts_during_a_restore`

With a `submit --queue` waiting, `--restore` exited with 0 after it had trained from unit 0, and its publication deleted the snapshots.

**Cause:** The command cancelled the job during its planning, and submitted the new one in a later request. The queued job started in between. The
command then dropped `--restore`, and took the replaced job for a cancelled one.

**Fix:** The record that creates the restored job cancels its predecessor; see [the decision](../atomic-restore.md). After an outdated plan the
command keeps `--restore`, unless a duplicate has restored the same job.

**Cost:** A submitter and coordinators of different releases cannot replace a job. The command then exits with 1 and changes nothing.
