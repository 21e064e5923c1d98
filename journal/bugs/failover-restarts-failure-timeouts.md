# A coordinator failover restarts the failure timeouts

- **Status:** open
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** a reading of the journal (K31)
- **Test:** `tests/cluster/test_reassignment.py::test_failover_does_not_restart_the_outage_timeout`
- **Known issue:** A coordinator failover restarts `--outage-timeout-ms`, so a failing job pauses later.

`FailurePolicy` keeps its evidence in memory, so the next coordinator counts an outage or a hang from zero. A fix
must log the start of a unit's failures. Not yet tried.
