# A server with an unused coordinator address neither exits nor joins after the credentials are replaced

- **Status:** open
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the core
- **Test:** `tests/cluster/test_other_cluster.py::test_server_with_an_unused_address_exits_after_the_credentials_are_replaced`
- **Known issue:** After the credentials are replaced, a running server whose `--coordinators` has an unused address neither exits nor joins; restart it.

Caused by [the cluster ID](other-cluster-stops-servers-and-workers.md), and never released. `spotps init` replaced the credentials,
and the coordinator restarted. The server logged one warning and kept running without a session. Release 0.3.0 exits with 1, so
that a supervisor restarts it. A process exited only once each of its addresses had refused it, and an unused address never does.

**Cost:** none.
