# A server with an unused coordinator address never joins a cluster that was created again

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the core
- **Test:** `tests/cluster/coordinators/test_other_cluster.py::test_server_with_an_unused_address_follows_a_cluster_that_was_created_again`

Caused by [the cluster ID](other-cluster-stops-servers-and-workers.md), and never released. The servers' `--coordinators` had a fourth
address at which nothing ran, and all coordinators restarted on empty directories. The lists differed, so the servers skipped
the new cluster, and the unused address never answered as a foreign one.

A process now also remembers the `--coordinators` of its last session's coordinator, and accepts a cluster that has those.

**Cost:** 9 more bytes in each hello. A cluster that is created again with other `--coordinators` is still skipped while one of the
old cluster's addresses is unused; restart the process.
