# `drain-server` is refused during a failover

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/coordinators/test_failover.py::test_drain_during_a_failover_waits_for_the_servers`

With three running servers, the command exited with "live servers remain on 0 machine": the new coordinator judged the drain before their hellos.

**Fix:** a drain is judged only once every server has reported or is lost. Until then the command repeats its request, for up to 10 s.

**Cost:** none.
