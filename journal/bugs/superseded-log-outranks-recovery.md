# After `recover --lost` of two machines, a discarded log can replace the commits made since

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the tester of the coordinators
- **Test:** `tests/cluster/coordinators/test_coordinator_recovery.py::test_discarded_log_does_not_outrank_a_recovery_from_one_disk`, `tests/unit/etcd/log_selection_test.cc`

A lone survivor had missed an earlier recovery, and chose the same seed term again. After a power loss the two histories
were compared by length, and the discarded one won.

A recovery from a single disk now records a branch, with its seed term and a nonce. It supersedes every log of a lower
seed term, even two of them. A log of that term or a later one which lacks the branch has diverged: the coordinators
then name both and wait, and such a disk joins a running cluster only under the [rule for foreign
disks](coordinator-joins-other-cluster.md). Letting two logs outvote one was rejected, because two old disks could then
outrank the branch.

A restore of all three directories from a backup records no branch, as it cannot be told from a restart. The
[lineage](disk-from-before-restore-outranks-log.md) covers it.

**Cost:** availability: diverged logs wait for an operator to empty a directory, as `recover` advises.
