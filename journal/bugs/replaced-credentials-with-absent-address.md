# A server with an unused coordinator address neither exits nor joins after the credentials are replaced

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the core
- **Test:** `tests/cluster/coordinators/test_other_cluster.py::test_server_with_an_unused_address_exits_after_the_credentials_are_replaced`

Caused by [the cluster ID](other-cluster-stops-servers-and-workers.md), and never released. `spotps init` replaced the credentials,
and the coordinator restarted. The server logged one warning and kept running without a session. Release 0.3.0 exits with 1, so
that a supervisor restarts it. A process exited only once each of its addresses had refused it, and an unused address never does.

A process now also gives up its cluster once the addresses that have refused it are the `--coordinators` of its last session's coordinator.

**Cost:** none added. A process still keeps running while one of its cluster's coordinators is down, since that one may return with the
old credentials, and if it has an unused address and spells the others differently from the coordinators. The manual says to restart every process.
