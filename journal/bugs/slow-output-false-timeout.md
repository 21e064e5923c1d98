# `submit` gives up on a slow mounted `--output` while the export makes progress

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the fixes
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_export_that_makes_progress_does_not_time_out`

On a single-threaded `bindfs` with 3 s for each `fsync`, `submit --outage-timeout-seconds 5` exited with 1. Release 0.3.0 finished.

The watchdog of [a hung output](hung-output-blocks-submit.md) timed one `statvfs` of the whole path. That is several FUSE requests, each
of which queued behind the export's own. Now every file system call that returns restarts the timeout, and the probe resolves the path one
component at a time. That alone did not suffice, because servers write the parts. Their replies to upload requests restart it too: a
server ends its uploads after 20 s without progress.

**Cost:** one atomic increment for each file system call, and two more system calls a second for each component of the path during the export.
If the mount hangs while servers write to it, the timeout starts up to 20 s later.
