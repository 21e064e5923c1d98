# Two hung etcd members are never replaced

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the core
- **Test:** `tests/cluster/coordinators/test_coordinator_recovery.py::test_two_hung_members_are_replaced`

With two etcd processes stopped by SIGSTOP under running coordinators, the job made no progress. A hung member was
replaced only while both peers had a leader.

A member that answers nothing for 20 s is now replaced whenever the other coordinators answer, because a recovery can
then succeed.

**Cost:** none.
