# `--job-id` of a restored job does not match the snapshot that it came from

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_replaced_job.py::test_job_id_of_a_restored_job_selects_its_first_snapshot`

Before a restored job's first snapshot, `--restore --job-id` with the ID that `status` prints found no usable snapshot.

**Cause:** The ID was compared only with the snapshot's job and its predecessors.

**Fix:** The job that is being replaced counts too, and so does one that a marker in the snapshots names.

**Cost:** One more write in a replacement.
