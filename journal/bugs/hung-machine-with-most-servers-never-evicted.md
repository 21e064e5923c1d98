# One machine with a hung disk stops the job if it runs most of the servers

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/cluster/servers/test_hung_server_eviction.py::test_hung_machine_with_most_servers_is_evicted`

Three machines had one, one and three servers, and fdatasync hung on the third. Nothing committed in 90 s, as in 0.3.0. A worker compared each
wait with the median of all servers, which was a hung one's, and so reported none as late.

**Fix:** the median counts each machine once, with its fastest server.

**Cost:** none measured.
