# Coordinators never form a cluster if a host name's first address is silent

- **Status:** fixed
- **Severity:** 2
- **Area:** Commit log
- **Found by:** the tester of the deployment
- **Test:** `tests/cluster/coordinators/test_coordinator_health.py::test_coordinator_starts_and_is_ready_despite_its_name`

A request to a peer's membership port had 2 s in all, which the first address used up, and each retry started there
again.

It now has 2 s for each address, which covers `ready` and `recover` too. A process also remembers the addresses that
were silent, and tries them last, so that callers with a deadline of their own, such as a standby's pings, succeed at
the next try.

**Cost:** none.
