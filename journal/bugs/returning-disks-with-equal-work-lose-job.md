# Two returning coordinator disks without more commits are ignored, and the job cannot continue

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the tester of the core
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py::test_returning_disks_without_more_commits_let_the_job_continue`

Coordinator 2 was down, a push was staged but not committed, and every process was killed. Coordinators 0 and 1 started on empty
directories, then with their disks. All three servers exited at each of three restarts, because their files "depend on log batch 27".
It showed in 2 of 2 runs, and in release 0.3.0. If the push commits, the job finishes exactly.

A [provisional branch](two-emptied-disks-discard-commits.md) was withdrawn only for a log with other commits. But a server's files
also depend on batches without commits, such as a server's registration.

Now any longer log of an unfinished job outranks the branch. That alone would strand the servers that have restarted in the branch,
because a restart writes a checkpoint of every replica. So the branch's terms name its origin until the first commit, and until then
checkpoints and WAL entries record that position, which has the same rows and is in both logs. Servers report the recorded
index, so the log is not truncated beyond it.

Rejected: deciding by which servers have joined or contradicted the branch. A server that is down may depend on either log.

**Cost:** after a recovery from one disk, the log is truncated one checkpoint later. Format: an added field in `TermStarted`.

Release 0.5.0 [has no provisional branches](../minority-recovery.md), and the cluster waits instead.
