# An unrequested restore judges a custom model on replaced `--validation` files

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_unrequested_restore.py::test_custom_job_is_judged_on_the_current_validation`

The model was judged on 200 rows of a deleted file, and published. The command's 1,000 rows reject it.

**Cause:** The check asked only whether a recorded file had changed, read the job's copy for that, and listed nothing.

**Fix:** `list_same_files` checks `--data` and `--validation` alike: it lists them as a new job does, compares both sets of files, and then the
originals' contents.

**Cost:** One more listing in such a restore.
