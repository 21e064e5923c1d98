# The last coordinator with etcd 3.4 can be locked out by its own restart

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the fixes to the commit log and the servers
- **Test:** `tests/cluster/coordinators/test_mixed_etcd_rejoin.py::test_earlier_etcd_rejoins_after_an_interrupted_replacement`

- **Promise:** a dead coordinator may restart, and etcd is upgraded from 3.4 to 3.5 one node at a time.
- **Trigger:** two coordinators run etcd 3.5. The third restarts with 3.4; it showed at the 123rd plain restart in one run, and not in 40 of
  another. It showed in 2 of 2 runs that killed the coordinator between the removal of its old member and the addition of the new one.
- **Actual:** its etcd fails at every start, and the coordinator exits with 1. The other two keep their quorum.
- **Cause (from reading):** `replace_member` removes the old member first. If etcd's periodic version check runs then, it sees only
  members of 3.5, and raises the cluster's version. The test performs that removal with `etcdctl`.
- **Controls:** etcd 3.4 on all machines passes. Release 0.3.0 fails too, so this is no regression.

**Fix:** if etcd refuses to start for that reason and both peers have a later series, the coordinator asks for a new
cluster. The peers stop their members, and the ordinary [recovery](mixed-etcd-recovery.md) starts the freshest log under
the earliest version.

**Cost:** in that case commits stop for one recovery.
