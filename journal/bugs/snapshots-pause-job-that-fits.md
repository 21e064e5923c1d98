# Abandoned snapshots paused a job that fitted without them

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_snapshot_resources.py::test_server_leaves_its_reserve_and_the_submitter_writes_the_snapshot`

Under `RLIMIT_DATA`, 10 MiB above the job's need, each snapshot was abandoned, and the job was then paused.

**Cause:** an upload could use the server's reserve, although the snapshot is abandoned at half of the memory beyond it. The uploads' threads also stayed, with stacks of 8 MiB that count against that limit.

**Fix:** a snapshot's upload starts only if it fits into that half; otherwise the submitter writes the shard. A server whose memory is exhausted abandons a snapshot at once. With these changes alone the job ran,
and snapshots left 10 to 23 MiB more in use, for one or two threads. So a server under such a limit now has stacks of 2 MiB, as a worker has. A job within a few MiB of its limit can still be paused by those.
