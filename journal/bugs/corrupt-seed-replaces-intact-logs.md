# A recovery copies one coordinator's corrupt etcd database over the two intact ones

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the tester of the coordinators
- **Test:** `tests/cluster/coordinators/test_coordinator_recovery.py::test_damaged_database_is_not_the_seed`, `tests/cluster/coordinators/test_coordinator_recovery.py::test_member_with_a_damaged_database_is_replaced_when_another_joins`, `tests/unit/coordinator/stored_values_test.cc`

One bit of a batch flipped in one member's database, for which etcd has no checksums. That log was the seed, the others
deleted theirs, and all coordinators exited at every start.

A log is now verified before it is offered: its checksums, its hash chain, and that no key is missing. A damaged one
counts as a lost disk. Logs are ordered by the tail's write count before etcd's revision, which has no checksum.

A rolling restart could spread the damage too, because a learner copies the leader's database. So a learner is verified
before its promotion, and only then deletes its old directory. Every member verifies itself when a new one appears, and
is replaced if it is damaged. The first version failed that test: the restarted coordinator read the damaged value from
its peer and exited. A standby now applies a batch only once its successor or the tail confirms it, and repeats a
damaged read for 60 s.

**Cost:** each coordinator reads the whole log into memory at a recovery and at every join. A standby parses each batch
twice.
