# An unrequested restore omits new files if `--data` cannot be listed

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_unrequested_restore.py::test_refused_listing_starts_no_job`

The listing of `--data` got a 403, and the command exited with 0. The model lacked a third of the input.

**Cause:** The restore used the check of a resume, which needs no listing while the recorded files are intact.

**Fix:** It has its own check, in which every error of the listing, and a missing location or expired URL, ends the command. The error names
`--restore`.

**Cost:** None.
