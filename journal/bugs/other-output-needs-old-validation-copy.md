# A job with `--validation` cannot move to another `--output` while its first is unreadable

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_shared_files.py::test_job_moves_without_its_old_output`

`submit --job-id` exited with 1 for the copy in the old bucket, although `--validation` had the same rows.

**Cause:** The copy stayed where it was first made, and only its absence led to a new one.

**Fix:** A job that moves makes its copies in the new output, and reads the old one only if the originals no longer give them. A long file list is
made again after any error in the old output.

**Cost:** A move copies the files again. A long file list is still tried in the old output first, so a hung local mount blocks that case.
