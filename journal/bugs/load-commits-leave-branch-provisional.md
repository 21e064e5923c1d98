# A branch that has committed only load units can be withdrawn

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the fixer of the commit log, by reading
- **Test:** `tests/unit/coordinator/stored_values_test.cc::WorkHashChangesWithEachLoadUnit`

For the servers and for [drains](withdrawal-undoes-drains.md), any commit makes a [provisional branch](two-emptied-disks-discard-commits.md) final.
But `work_hash` omitted the load units of a warm start. So until the first training commit, a returning disk could replace a log on which
the servers' files already depended, if those servers had kept running. It was not reproduced on a cluster.

`work_hash` now counts load units too.

**Cost:** none.
