# Idle connections delay the dashboard and `/metrics` beyond a scrape's timeout

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of upgrades
- **Test:** `tests/cluster/coordinators/test_coordinator_health.py::test_idle_connections_do_not_delay_the_metrics`

Each of 500 idle connections held one of 64 threads for 2 s, and a scrape waited 14 s behind them.

The listening socket now has `TCP_DEFER_ACCEPT`, so a connection takes a thread only once it has sent data. Connections
that send a few bytes and then stall still hold one for 2 s, as do idle ones beyond the kernel's backlog.

**Cost:** none.
