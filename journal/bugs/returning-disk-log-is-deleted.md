# A returning coordinator deletes the only log that has acknowledged commits

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py::test_job_waits_for_the_commits_on_a_returning_disk`, `tests/cluster/coordinators/test_unmounted_disks.py::test_cluster_continues_once_a_later_disk_is_discarded`, `tests/unit/etcd/log_selection_test.cc`

One coordinator started on an old copy, one without its disk, and one on a disk that lagged. The two stale logs formed a majority. When the missing disk was mounted, its coordinator joined
and deleted its log unread, with the only copy of 86 acknowledged pushes. A restart of all three deleted it too, because a later bootstrap outranks an earlier one.

A member now inspects its log before it joins a cluster of another bootstrap. The lineage has the write count that each bootstrap imported, which gives the number of writes that the cluster lacks:

| Missing writes | Result |
|---|---|
| None | The member joins, and the log is deleted. |
| One, or unknown, or the log is unreadable | The member joins, and the log is retained. One disk can be one unacknowledged write ahead without any second fault. |
| More, and `spotps recover` has accepted the loss | The same |
| More | The member asks the others to stop. No bootstrap starts, and every coordinator names the command that continues from that log. |

Within one bootstrap, Raft guarantees that the cluster has the log's commits, so an ordinary restart reads nothing.

The first version let the returning coordinator's standby read the stale cluster meanwhile. After the recovery its cache contradicted its own log, and it exited.
Its store now uses a cluster of another bootstrap only after the comparison.

Rejected: continuing from the returning log without an operator. The cluster may have acknowledged commits, or a cancellation, since, and only an operator can choose between the two histories.

**Cost:** a disk from before a restore of all three directories, or from before two lost disks, stops a running cluster until that coordinator is restarted with an empty directory. The count includes writes
without a batch, so that can happen although no commit is missing. If the cluster lacks exactly one write, that write may have been acknowledged; it is retained, but causes no wait.
