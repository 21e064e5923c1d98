# A damaged record within the WAL stopped its server

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** an independent review of 0.5.0
- **Test:** `tests/cluster/servers/test_server_storage.py::test_damaged_wal_records_are_replaced_by_the_partners`, and `tests/unit/server/server_node_test.cc` (`CorruptWalIsKeptAndItsReplicaServesNoPull`)

The server exited at every start, and had to be given an empty directory. If its partner also had a damaged record, the job was lost.

**Cause:** a record has slices of all the server's shards. Skipping it would have stalled every replica, which would then have kept the rest of the WAL in memory.

**Fix:** the replay warns and continues at the next valid record. A stalled replica fetches the missing slices or copies its shard, as after the return of an old disk, so two servers can repair each other.
Once the later slices exceed the staging budget, they are treated like those behind [a damaged checkpoint](damaged-checkpoint-stops-server.md): they stay on disk only, and the shard is copied.
The damaged segment stays until the shards are synced.

**Limits:** slices that stay on disk are not offered to a partner. A read error, and damage in the files of 0.1.0 or 0.2.0 that are being converted, still stop the server.
