# `status` and `/metrics` report a healthy cluster while one etcd member is out

- **Status:** fixed
- **Severity:** 2
- **Area:** Commit log
- **Found by:** the tester of the deployment
- **Test:** `tests/cluster/coordinators/test_coordinator_health.py::test_hung_etcd_member_is_reported_and_replaced`

A standby's etcd was stopped for 60 s, and three coordinators still counted as live, because only their pings were
counted.

A coordinator now counts only if its member has served a linearizable read within 2 s, which also covers a member that
never starts, and a hung disk. A member that has served none for 20 s is replaced, if both peers have a leader.

**Cost:** protocol: one field of the ping.
