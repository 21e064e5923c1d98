# A damaged record within the WAL stops its server

- **Status:** open
- **Severity:** 3
- **Area:** Servers
- **Found by:** an independent review of 0.5.0
- **Test:** `tests/unit/server/server_node_test.cc` (`CorruptWalStopsTheNode` shows the exit)
- **Known issue:** A damaged record in the middle of a WAL segment stops its server at every start. Restart it with an empty data directory once no shard is under-replicated.

Unlike a [checkpoint](damaged-checkpoint-stops-server.md), a record has slices of all the server's shards. If the replay skipped it, every replica would stall there and keep the rest of the WAL in memory,
which can be six times the rows. That would replace a clear error by an abort. A fix needs a replay that leaves a stalled replica's slices on disk, and has not been tried.
