# Without `s3:DeleteObject`, one failed snapshot blocks every later one

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_store_faults.py::test_failed_snapshot_that_cannot_be_deleted_blocks_no_other`

A server was killed during the first snapshot, and the job never got one.

**Cause:** Each snapshot first had to delete the incomplete ones.

**Fix:** An incomplete snapshot that may not be deleted is skipped.

**Cost:** Without that permission, the parts of every failed snapshot remain.
