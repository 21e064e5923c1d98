# The withdrawal of a provisional branch undoes its drains

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the fixer of the commit log, by reading, and the tester of the last fixes
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py::test_no_command_or_server_changes_anything_beside_two_empty_disks`

[Any longer log outranks a branch without commits](returning-disks-with-equal-work-lose-job.md), and that log still names the drained servers as holders.
Release 0.3.0 withdraws nothing, so this is a cost of that fix, whose bug needed no drain.
The tester deleted two drained servers, and a later server then paused the branch: 4 of 24 shards had no intact copy in both runs.

While the term has a `branch_origin`, no server is now `drained`, and `drain-server` does not succeed. The replicas still move.
The command then waits for a commit; if the job has no worker or is not running, it exits with 1 and says why.

The first of the tests replaces an expected failure that failed for another reason. Its branch had synced every shard and was kept, so
server 0 paused the job whenever it had written a checkpoint under the other log. It now starts on an empty directory, as the manual requires.

Rejected: making the branch final with a drain. That would discard the acknowledged commits on the returning disks.

**Cost:** after a recovery from one disk, a drain completes only with the next commit or the job's end, and until then a server that was
drained and stopped earlier shows as `lost`. Protocol: an added field in `JobStatus`.

Release 0.5.0 [has no provisional branches](../minority-recovery.md), and the cluster waits instead.
