# One damaged checkpoint stopped all of a server's shards

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent review of 0.5.0
- **Test:** `tests/cluster/servers/test_server_storage.py::test_damaged_checkpoints_of_different_shards_cost_only_those_replicas`

After damage to a checkpoint of a different shard on each of two servers, both exited at every start, although each shard had an intact copy.

A checkpoint with an invalid or unreadable record now counts as missing, and its replica copies the shard. Its files and the WAL stay until that replica has the other server's rows and writes a checkpoint,
or, on a full disk, [only has those rows](read-error-deletes-last-copy.md). The replay discards its decided slices, which it could not apply and would keep in memory. A file of another format version still stops the server.

**Cost:** a damaged delta also discards its base, so the whole shard is copied.
