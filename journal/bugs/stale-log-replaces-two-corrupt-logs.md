# A stale etcd log replaces two corrupt ones without an operator's consent

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** a review by reading, and the tester of the core
- **Test:** `tests/cluster/coordinators/test_coordinator_recovery.py::test_stale_log_does_not_replace_two_damaged_logs`, `tests/unit/etcd/log_selection_test.cc`

One coordinator was down while the other two acknowledged writes. Their logs were then damaged, and all three started. The stale
log became the seed, and the others joined it and deleted theirs. A damaged log counted as an empty disk, although two of three
logs can have a commit that the third lacks.

If only one log is intact and another is corrupt, the coordinators now wait, and name the corrupt ones. Emptying those
directories accepts the loss, as `recover` does. Two empty disks still recover by themselves, since nothing is left to preserve.
The unit test's case of one corrupt, one intact and one empty disk expected a recovery, and now expects the wait.

**Cost:** availability: with two damaged disks the job waits for an operator, even if the third log was current.
