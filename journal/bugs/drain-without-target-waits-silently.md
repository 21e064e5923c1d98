# A drain that loses its target waits without a reason

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** the tester of the fixes to servers
- **Test:** `tests/cluster/servers/test_server_drain.py::test_drain_that_loses_its_target_fails_with_the_reason`

One of three servers was drained, and another died before its copies were synced. The remaining machines were counted only at the request.

**Fix:** the command exits with 1 and the reason after 10 s with fewer than two other machines. The drain continues when a server starts.

**Cost:** a script must repeat the command after a longer restart of that server.
