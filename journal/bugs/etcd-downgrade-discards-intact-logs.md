# After a downgrade of etcd on two machines, a stale log replaces their intact ones

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the tester of the core fixes
- **Test:** `tests/cluster/coordinators/test_mixed_etcd_rejoin.py::test_stale_log_does_not_replace_logs_that_need_a_later_etcd`

etcd 3.4 refuses a directory whose cluster version is 3.5, and the inspection took that for corruption. The third coordinator's
stale log became the seed, and 28 of 130 acknowledged pushes remained. Release 0.3.0 does the same.

The report now tells such a log from a corrupt one. It is replaced only if both other logs are readable, since those have every
acknowledged write between them. Otherwise the coordinators name the machine and wait.

**Cost:** one field of the report. After such a downgrade the cluster waits for the later etcd.
