# An interrupted start of 0.3.0 on upgraded directories leaves the logs diverged

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/coordinators/test_coordinator_recovery.py::test_upgraded_log_that_an_earlier_release_has_copied_does_not_diverge`

All three coordinators started as 0.3.0 on upgraded directories, and were stopped once the second etcd member had joined. Started
with the current release again, they waited with "the etcd logs have diverged". It showed in 3 of 3 runs.

Release 0.3.0 copies the freshest log into a new cluster before it refuses the format, and its seed record has no
[lineage](disk-from-before-restore-outranks-log.md). So the copy did not descend from the third coordinator's log.

A log whose last term is of a later release, but which has no lineage, can only be such a copy. A seed selection now gives it the lineage
and branches of the freshest log of its cluster that has a lower seed term and no more writes.

**Cost:** none.
