# A restart of all coordinators during the upgrade from etcd 3.4 to 3.5 never recovers

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the tester of the coordinators
- **Test:** `tests/cluster/coordinators/test_coordinator_recovery.py::test_seed_has_the_earliest_etcd_version`

The upgraded coordinator had the freshest log and created a cluster of version 3.5, which the 3.4 members could not
join.

Each report now has etcd's release series, and a coordinator of the earliest series creates the cluster. If another has
the freshest log, it fetches the verified keys from that one's membership port. The first start and `recover` use the
same selection. The test runs etcd 3.5 only where `tools/unpack-etcd trixie` has run; elsewhere a script reports that
version.

**Cost:** protocol: a request for pages of a log. A coordinator runs `etcd --version` twice at its start, except under
`train`.
