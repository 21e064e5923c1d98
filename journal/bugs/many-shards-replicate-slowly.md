# With 4,096 shards, the re-replication of 2,000 rows takes minutes

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/cluster/servers/test_server_changes.py::test_small_model_with_4096_shards_regains_its_replicas`

One of three servers restarted. In 3 of 3 runs, 1,463 to 3,686 shards were still under-replicated after 70 to 230 s, and once
healthy servers were evicted.

Each stalled replica's slice became a stage of its own, so that its memory is freed early. But the search for a slice visits every
stage of the attempt, and each copied shard examined the replicas of all stages.

A request's stalled slices now form at most 64 stages, and a copied shard examines only the stages that have its slice.
In one run, 83 shards were left after 30 s, and the rebalancing ended after 110 s. The test depends on the CPU's speed, and so requires `SPOTPS_LONG_TESTS=1`.

**Cost:** with over 64 stalled replicas on a server, a slice is freed only with the others of its stage.
