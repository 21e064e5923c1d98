# `drain-server` moved nothing and never returned in a sealed job

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the servers
- **Test:** `tests/cluster/servers/test_server_drain.py::test_drain_in_a_sealed_job_moves_the_replicas`

Only rebalancing moves replicas off a draining server, and it did nothing after the seal. It now runs in a sealed job
while a draining server has replicas.

A drain whose replicas fit on no other server waited forever too. It is now refused, with the memory or disk space that
is missing (`test_drain_whose_replicas_fit_nowhere_is_refused`). If the rows outgrow the other servers after the drain
was accepted, it still waits for another server.

**Cost:** none.
