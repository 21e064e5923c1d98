# Two returning coordinator disks without more commits are ignored, and the job cannot continue

- **Status:** open
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the tester of the core
- **Test:** `tests/cluster/test_unmounted_disks.py::test_returning_disks_without_more_commits_let_the_job_continue`
- **Known issue:** If a push is staged but nothing commits while one coordinator is down, and the other two then start on empty directories, the job cannot continue even after their disks return: the servers exit with "etcd was rolled back". Do not empty the servers' directories, which hold the only replicas.

Coordinator 2 was down, a push was staged but not committed, and every process was killed. Coordinators 0 and 1 started on empty
directories, then with their disks. All three servers exited at each of three restarts, because their files "depend on log batch 27".
It showed in 2 of 2 runs, and in release 0.3.0. If the push commits, the job finishes exactly.

The cause, from reading the code: `find_outranking_log` withdraws a [provisional branch](two-emptied-disks-discard-commits.md) only for
a log with another `work_hash`, which covers the job, its committed unit count and whether it has ended. A server's WAL entries also
depend on batches without commits, such as a server's registration. The longer logs are only kept as `retained-member-*`.

No fix was attempted, because it was found too late to test a change to recovery. Left to try: also withdraw the branch if the
returning log's `log_index` exceeds that of the branch's origin. That must not strand servers whose files already depend on the branch.

**Cost:** none.
