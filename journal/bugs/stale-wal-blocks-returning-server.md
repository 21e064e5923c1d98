# A replaced server's obsolete WAL kept it from taking replicas

- **Status:** fixed
- **Severity:** 1
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/servers/test_server_storage.py::test_replaced_server_frees_its_obsolete_files_for_new_replicas`

Server `a` was replaced, `b` was lost, and `a` returned with a WAL that filled its disk. Nothing committed, and every shard kept one copy.
The old files were kept until their shards were fully synced, which needed this server's checkpoints, which needed the space.

A shard leaves a server only once all its new replicas are synced, so no recovery reads the files that the server still has. If a write lacks space, they now go as soon as the map shows a synced replica on another server.
That includes old or damaged checkpoints of a shard that has since been placed here again, and the segments of a shard that moved away before a restart.
With enough space the stricter rule of [new-name-deletes-shards](new-name-deletes-shards.md) still applies. A directory without a recorded name may be the synced replica's own, and so first needs a commit;
the simulation now tells a server whether its name is recorded.

That passed the reproducer, but not the test, whose log is not truncated: the new replicas applied the old slices, and so retained the segments until their own checkpoints.
The replay now discards the decided slices of shards that it does not recover.

**Cost:** a replica that is placed after the start always copies its rows, even if the WAL has all its slices.
