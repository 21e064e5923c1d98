# A server that was drained while it hung got replicas again in the next job

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** an independent test
- **Test:** `tests/cluster/servers/test_server_drain.py::test_server_that_is_drained_while_it_hangs_stays_drained_in_the_next_job`

Between jobs, only the server itself and its session remembered a drain, and a lost server has neither.

The job's state now lists the drained processes, and passes that list to the next job. It grows by 8 bytes for each drain, up to the maximum number of servers.
