# After an upload to a hung mount, a server kept the files of every later job

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_snapshot_resources.py::test_hung_upload_holds_neither_the_files_of_its_job_nor_the_next_job`

**Cause:** a job's end waited for all its background tasks, and no directory was deleted while any job was still ending.

**Fix:** an upload's tasks own all that they use, so the job's end no longer waits for them. A hung upload keeps only its threads and buffers, until the mount answers.
