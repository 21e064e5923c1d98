# An intact etcd log counts as corrupt if disk space is freed while a coordinator inspects it

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/coordinators/test_log_verification.py::test_transient_failure_of_an_inspection_does_not_make_a_log_corrupt`

The etcd that reads a copy of the log failed on a full disk. Space was freed before the coordinator checked it, and an empty etcd then started, so the log took the blame until the coordinator restarted.
With two such verdicts the cluster waited, and offered a `spotps recover` that would have discarded two intact logs.

A log now counts as corrupt only if a second copy fails too, after the empty etcd has started, and never if etcd's error names a lack of disk space, quota, memory or file descriptors.

**Cost:** a log that etcd refuses is copied and started twice.
