# A provisional branch overwrites later checkpoints

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the tester of the fixes to the core
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py::test_no_command_or_server_changes_anything_beside_two_empty_disks`

While coordinator 2 was down, the job moved to two new servers, which then restarted without workers and so had no WAL. The other two
coordinators started on empty directories, and the [provisional branch](two-emptied-disks-discard-commits.md) rebalanced to those servers.
After the disks returned, 3 of 24 shards had no intact copy. It showed in 2 of 2 runs. Release 0.3.0 keeps the stale log.

A server compared a checkpoint with the log only when it loaded it, and the stale shard map gave these servers no shard.
A new replica's checkpoint then replaced the later one.

In a branch that can be withdrawn, a server now verifies the position of every stored checkpoint before it writes one. A later position
pauses the job, as one in the WAL does.

**Cost:** a server that starts in such a branch reads the first record of each checkpoint once more.

Release 0.5.0 [has no provisional branches](../minority-recovery.md), and the cluster waits instead.
