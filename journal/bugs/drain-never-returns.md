# `drain-server` never returned for an evicted server

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the servers
- **Test:** `tests/cluster/servers/test_server_drain.py::test_drain_of_an_evicted_server_returns`

The status replaced the state `drained` by `evicted`, and the command waits for `drained`.

`evicted` now replaces only `live`. The command also missed the restart of an evicted server, which ends a drain; it now
recognises both states.

**Cost:** none.
