# Servers, workers and the submitter exit if another cluster has a coordinator's address

- **Status:** fixed
- **Severity:** 2
- **Area:** Commit log
- **Found by:** the seeded test of coordinator faults
- **Test:** `tests/cluster/coordinators/test_other_cluster.py::test_job_outlasts_another_cluster_at_a_coordinator_address`, `tests/cluster/coordinators/test_other_cluster.py::test_idle_servers_follow_a_cluster_that_was_created_again`

While all three coordinators were down, another cluster's coordinator had one of their addresses. Both servers, the
worker and the submitter exited with "the coordinators have no job". They could not tell that refusal from one of their
own cluster, because the [cluster's identity](coordinator-joins-other-cluster.md) was known only to the supervisors of
etcd. With credentials they exited too: three refused handshakes at one address counted as refusals by all three.

The log now has a cluster ID. A process learns it in its first session and names it in each hello. A coordinator with
another ID redirects it, unless it has the same `--coordinators`: the cluster was then created again, and answers as before.
The process skips such addresses, and those that refuse its credentials, until all of its addresses are of that kind.

A process that has had no session yet knows no ID, and joins the cluster that answers. Only credentials prevent that.

**Cost:** 20 bytes in each hello, and one more message in a process's first session. After the coordinators' certificate
authority is replaced, a running process exits only once every coordinator has refused it.
