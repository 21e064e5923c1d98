# A discarded custom job is restored after its worker program has changed

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_unrequested_restore.py::test_custom_job_of_train_is_restored_only_on_request`

After `cluster/` was deleted and the program edited, `train` exited with 0. The model had 59 units of the old program and 341 of the new one.

**Cause:** Only the text of `--worker-command` can be compared. A hash of the program would miss its imports, so it was not tried.

**Fix:** Without `cluster/`, `train` and `LocalCluster` restore a custom job only with `--restore` or `--job-id`. Otherwise they exit with 1, and name
both the option and the directory to delete.

**Cost:** A script that relied on that restore must pass `--restore`. `submit` on a new cluster still restores, as it resumes, whatever program its
workers run.
