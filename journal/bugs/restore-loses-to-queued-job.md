# `submit --queue --restore` loses the cluster to a queued command

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_replaced_job.py::test_no_queued_job_starts_during_a_restore`

With a slow link to the coordinators, `--restore` exited with 0 and restored 0 units; the snapshot had 444.

**Cause:** That of [queued-job-discards-restore](queued-job-discards-restore.md).

**Fix:** The same. The run then restored 377 of its snapshot's 377 units.

**Cost:** None beyond that fix's.
