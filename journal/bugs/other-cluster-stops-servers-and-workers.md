# Servers, workers and the submitter exit if another cluster has a coordinator's address

- **Status:** open
- **Severity:** 2
- **Area:** Commit log
- **Found by:** the seeded test of coordinator faults
- **Test:** `tests/cluster/test_coordinator_health.py::test_server_outlasts_another_cluster_at_a_coordinator_address`
- **Known issue:** If another cluster's active coordinator takes over a coordinator's address, the servers, workers and submitter that reach it exit, and must be restarted.

While all three coordinators were down, another cluster's coordinator had one of their addresses. Both servers, the
worker and the submitter exited with "the coordinators have no job". Their files stay, but they must be started again.

They cannot tell that refusal from one of their own cluster, because the [cluster's
identity](coordinator-joins-other-cluster.md) is known only to the supervisors of etcd. A fix would put an ID in the
log, and into each hello and refusal, so that a link skips a foreign coordinator. It would also have to keep the refusal
after a cluster was deleted and created again. No fix was tried.

**Cost:** none.
