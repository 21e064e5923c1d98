# A coordinator that dies during the comparison of logs stops the two healthy ones

- **Status:** fixed
- **Severity:** 2
- **Area:** Commit log
- **Found by:** the tester of the core
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py::test_coordinator_with_more_commits_may_die_during_log_comparison`

Coordinator 0 returned with its earlier disk to a provisional branch without new work, and was killed after its peers logged
"stopping this member". No coordinator was active after 65 s: "all coordinators are required". It showed in 2 of 2 runs.
The cluster continues if the coordinator is killed after the comparison.

`compare_before_joining` stopped a healthy quorum before it had read its own log, and a restart of etcd needs all three
coordinators. This was a regression of 7197d4b5, [the fix for returning disks](two-emptied-disks-discard-commits.md).

The returning coordinator now inspects its log first, and joins without stopping a member unless that log outranks the branch.

If it does, the other two are known to lack acknowledged batches, and the recovery from the lost quorum is repeated. As in any such
recovery, they wait for a coordinator that dies in it. A timeout was rejected: their next commit would discard those batches.

The earlier expected failure waited for a member to stop, which no longer happens with equal logs, and with a longer log it required
that loss. One test for each case replaces it.

**Cost:** one inspection of the log before such a coordinator joins.

Release 0.5.0 [has no provisional branches](../minority-recovery.md), and the cluster waits instead.
