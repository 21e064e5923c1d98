# A branch that has committed only load units can be withdrawn

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the fixer of the commit log, by reading
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py::test_no_command_or_server_changes_anything_beside_two_empty_disks`

For the servers and for [drains](withdrawal-undoes-drains.md), any commit makes a [provisional branch](two-emptied-disks-discard-commits.md) final.
But `work_hash` omitted the load units of a warm start. So until the first training commit, a returning disk could replace a log on which
the servers' files already depended, if those servers had kept running. It was not reproduced on a cluster.

`work_hash` now counts load units too.

**Cost:** none.

Release 0.5.0 [has no provisional branches](../minority-recovery.md), and the cluster waits instead.
