# After one failed read of a shard's last checkpoint, the job waited for a manual restart

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** an independent test
- **Test:** `tests/cluster/servers/test_server_storage.py::test_failed_read_of_the_last_copy_of_a_checkpoint_is_repeated`; none for the rest
- **Known issue:** If reads of a checkpoint fail for over 2 s at a server's start, and the shard's other disk is lost, the job waits until that server is restarted.

This was a regression of [damaged-checkpoint-stops-server](damaged-checkpoint-stops-server.md), which takes a failed read for a bad sector. Before it, the server exited, and its supervisor's restart recovered the shard.

A read is now tried four times over 2.1 s. **Open:** the server does not repeat its recovery if the replica then finds no source for a copy.
