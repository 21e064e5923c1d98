# A stale server that syncs every shard makes a provisional branch final

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the tester of the fixes to the core
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py::test_no_command_or_server_changes_anything_beside_two_empty_disks`

A machine whose server had every shard failed, and the job continued. After a power loss the other two coordinators started on empty
directories, and that server restarted. When their disks returned, 28 of 40 acknowledged pushes remained. Release 0.3.0 loses them too.

A [provisional branch](two-emptied-disks-discard-commits.md) was final once every shard had a checkpoint in it, although those checkpoints
[record the branch's origin](returning-disks-with-equal-work-lose-job.md).

They no longer keep a branch without commits against a longer log of an unfinished job, if that log has more work or the branch's job is paused.
Otherwise the branch stays, because it lacks nothing that the job needs, and may have moved replicas.

**Cost:** after a restore from one coordinator's backup, a disk from before the restore replaces the restored log until the first new commit.
The job then waits for the servers' later disks.

Release 0.5.0 [has no provisional branches](../minority-recovery.md), and the cluster waits instead.
