# `cluster/` reappears after a power loss that follows a successful `train`

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** a tester
- **Test:** `tests/cluster/jobs/test_job_end_faults.py::test_removal_of_the_local_cluster_is_durable`

`train` deleted `cluster/` and exited without syncing `--output`, so the last durable listing still had it. The model was durable,
and repeating the command removed the directory again.

The removal now ends with a sync of `--output`.

**Cost:** one `fsync` of a directory at the end of `train`.
