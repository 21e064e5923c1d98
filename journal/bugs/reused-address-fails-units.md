# Servers that restarted at each other's addresses made Python workers crash

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the servers
- **Test:** `tests/cluster/servers/test_server_identity.py::test_worker_survives_servers_that_restart_at_each_others_addresses`

A stage reached another server than the one it was meant for. That server found the wrong shards in it and refused it as
`kInvalidArgument`, so `push()` raised `ValueError`.

The recipient's name is now checked before anything else, and the worker retries: see
[reused-address-one-copy](reused-address-one-copy.md).

**Cost:** none beyond that fix.
