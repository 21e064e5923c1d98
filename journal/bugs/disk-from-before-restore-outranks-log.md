# A coordinator's disk from before a restore replaces the commits made since

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the tester of the coordinators, by reading
- **Test:** `tests/cluster/coordinators/test_coordinator_recovery.py::test_disk_from_before_a_restore_does_not_outrank_later_writes`, `tests/unit/etcd/log_selection_test.cc`

All three directories were restored from a backup, and the cluster acknowledged new writes. After a power loss one
coordinator returned with its disk from before the restore. A restore repeats seed terms, so that disk had the highest
one, became the seed, and replaced both other logs.

Each seed now records its lineage: the nonces of the last 64 seeds, and the log's write count at each. The freshest log
is a seed only if it descends from the last seed under which each other log was written. Otherwise the coordinators name
both logs and wait. A seed that was abandoned before any write blocks nothing. Logs of releases have no lineage, and are
ordered among themselves as before.

**Cost:** availability: diverged logs wait for an operator to empty a directory, and so does a recovery in which one
disk is older than 64 recoveries that each had writes. Format: at most about 3 KiB more in the seed record.
