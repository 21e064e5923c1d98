# An added server takes only a quarter of the replicas of an evicted one

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/cluster/servers/test_hung_server_eviction.py::test_added_server_replaces_a_hung_one`

Of three servers one hung and one died, and a new one was added. Nothing committed in 90 s, as in 0.3.0. The new server's share grew only once
all replicas were synced, and the hung server's unsynced replicas could move only once that share had grown.

**Fix:** an evicted server's unsynced replica, like a lost one, may exceed the share of a server that has room and is neither evicted nor draining.

**Cost:** such a server gets its whole load without a probation.
