# One failed read on a full disk deleted the last copy of a shard

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent test of the fixes for 0.6.0
- **Test:** `tests/cluster/servers/test_server_storage.py::test_full_disk_keeps_an_unreadable_checkpoint_whose_partner_is_lost`

Server `b` lost its disk. Server `a` restarted with 1 MiB of free space, and one read of an intact checkpoint failed with `EIO`. It deleted that checkpoint within 0.3 s,
and the job could not continue. Before [damaged-checkpoint-stops-server](damaged-checkpoint-stops-server.md), `a` exited, and its next start recovered the shard. No release has this bug.

**Cause:** on a full disk, `StorageManager::must_free_unused_files` gave up a damaged checkpoint and its WAL segments if the map showed another synced replica.
The map lists a lost server as synced until it restarts or is replaced.

**Fix:** those files stay until the replica has copied the rows, which needs no disk space. `test_full_disk_frees_damaged_checkpoints_once_their_rows_are_copied` shows that they still go then.

**Cost:** they take their space until the copy has ended. The server does not read the checkpoint again, so without another copy it must be restarted.
