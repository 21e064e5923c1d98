# A restarted coordinator joins another cluster's etcd, and deletes its own log

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the tester of the protocol
- **Test:** `tests/cluster/coordinators/test_coordinator_recovery.py::test_other_cluster_at_a_peer_address_is_not_joined`, `tests/cluster/coordinators/test_coordinator_recovery.py::test_foreign_disk_waits_and_keeps_its_log`

After a power loss, one coordinator's address belonged to a second cluster for a few seconds. The other two joined that
cluster's etcd and deleted their logs, and later outvoted the third. Any initialized etcd with a quorum was accepted.

Every seed now writes an identity as its first key: `--coordinators`, the cluster ID and its branches. A member
directory stores that identity too. A join, and each connection of the store, require the same addresses and a history
that continues the coordinator's own. A disk of another cluster could still join if both peers
served one cluster, [until that lost commits](three-empty-disks-start-a-new-cluster.md). The check for a superseded seed had the same mistake.

Two clusters with identical `--coordinators` cannot be told apart by a coordinator with an empty disk. Servers and
workers compare [an ID in the log](other-cluster-stops-servers-and-workers.md).

`tests/cluster/coordinators/test_coordinator_fault_mix.py` mixes this fault with restarts, late imports and empty, old and damaged disks. Its
first version passed on 0.3.0: the other cluster had one voter, and a restart discarded the late import before it was flushed.

**Cost:** a tiny job took 0.87 to 0.90 s, against 0.74 to 0.90 s with 0.3.0 (three runs each, on a loaded machine).
The format gains a third field in the seed key, and contents in the file `voter`. Each etcd response carries about 150
more bytes, which is on the path of `benchmarks/main_job`.
