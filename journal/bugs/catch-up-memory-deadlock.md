# A server that caught up filled its memory with staged slices

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the servers
- **Test:** `tests/unit/server/server_node_test.cc::ServerNodeTest.SlicesOfAStalledReplicaLeaveMemoryForItsCopy`

A server on an empty disk could not reach its partner for some seconds. It staged 770 MiB of its 900 MiB, and then
aborted or never started a copy. Only `--staging-budget` limited the slices, and a snapshot's size was estimated from
the server's own replicas, of which it had none.

While a replica lacks its rows, the server now reports overload once its slices take a quarter of the memory that is
available to them. During a recovery it first subtracts twice the size of its files. A source reports each replica's
size, and a transfer starts only if that fits beside the running ones.

The slices are not dropped, because they may be the second copy. A last shard that needs over three quarters of the
remaining memory may therefore still not fit; it is reported as stalled, and moves if another server has room.

**Cost:** grants stop earlier while a server with little free memory catches up.
