# Shards with both replicas on one machine counted as replicated

- **Status:** fixed
- **Severity:** 1
- **Area:** Servers
- **Found by:** the tester of the servers
- **Test:** `tests/cluster/servers/test_server_identity.py::test_replicas_on_one_machine_are_under_replicated`

After a server restarted on its partner's machine, `under_replicated_shard_count` was 0 and `ready` succeeded.

`is_fully_synced` and the status counted synced replicas and ignored their machines. `is_fully_synced` now requires two
machines, and is the one definition for the status, `ready`, the metrics, rebalancing, the release of retired replicas
and the deletion of files.

**Cost:** none.
