# A recovery waits for a coordinator that dies while it joins the seed

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the core
- **Test:** `tests/cluster/coordinators/test_etcd_membership.py::test_recovery_continues_without_a_coordinator_that_dies_as_a_learner`

After a power loss, the first coordinator to join the seed was killed before its promotion. Nothing committed for 90 s, and nothing was
lost. The third coordinator's log names the command. Release 0.3.0 waits too.

etcd allows one learner, and another machine's was removed only after `recover`. The waiting coordinator now
[revokes and removes it after 5 s](../learner-revocation.md).

A coordinator that dies after its promotion, and before the third has joined, is one of two voters. That is a lost quorum, for which all three must run again.

**Cost:** none.
