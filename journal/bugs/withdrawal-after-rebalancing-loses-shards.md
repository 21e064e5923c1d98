# The withdrawal of a branch that has rebalanced leaves shards without a copy

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the tester of the fixes to the core
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py::test_no_command_or_server_changes_anything_beside_two_empty_disks`

A [provisional branch](two-emptied-disks-discard-commits.md) with every commit rebalanced to two new servers, and was then withdrawn for a
[longer log](returning-disks-with-equal-work-lose-job.md). In 3 of 10 runs, 2 to 4 of 24 shards had no intact copy. Release 0.3.0 withdraws nothing.

The earlier holders had deleted the checkpoints of the moved replicas, and the returning log did not name the new ones. Likewise a
server recycled the WAL segments of attempts that the branch had aborted, and the returning log may have committed.

Until a branch's first commit, a server now removes no shard's checkpoint and recycles no WAL segment. The WAL yields only to a stage that
waits for disk space, because the branch could otherwise never commit.

**Cost:** after a recovery from one disk, that space is freed only with the first commit. [A drain](withdrawal-undoes-drains.md) waits for it too.

Release 0.5.0 [has no provisional branches](../minority-recovery.md), and the cluster waits instead.
