# A restored job cannot publish to another `--output` once its first is unreadable

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_shared_files.py::test_job_moves_without_its_old_output`

Each export exited with 1 for `commits.tsv` in the old bucket, and the job stayed sealed.

**Cause:** The history of the restored units was read from the restored snapshot first, wherever that was.

**Fix:** Only the snapshots in the present `--output` are read, and the clean-up does not depend on another.

**Cost:** A restored job that moves has attempt 0 for its restored units, and the old output is left for the user to delete.
