# With one large shard, a lost server's replicas seem to fit nowhere

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/cluster/servers/test_server_memory.py::test_lost_replica_is_placed_by_its_own_size`, `tests/unit/coordinator/placement_test.cc::ALargeShardGoesOnlyToAServerWithRoomForIt`

A custom job had 250 MiB of rows in one of 24 shards. After the loss of one of three servers it waited, because "its replicas need
1376 MiB of memory". Placement took the highest of the servers' mean replica sizes for the size of every replica. The rebalancing and
`drain-server` used the same figure, and could also choose a server without room for the large replica.

Servers now report each replica's size, and all three decisions count a shard by it. A shard within a factor of 1.5 of the former
estimate counts as that, so jobs with hashed keys are placed as before.

**Cost:** about 10 bytes for each replica in a server's heartbeat.
