# A server that cannot connect to the other servers keeps shards under-replicated

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/cluster/servers/test_server_changes.py::test_server_that_cannot_reach_its_peers_leaves_the_shards_replicated`

A fourth server joined a job while its connections to the other servers were dropped. From 30 to 60 s later, shards were
under-replicated in 30 and in 29 of 30 samples, and in none without the cut. `status` called the server live and gave no
reason. After one other server was killed, the job waited for a shard without an intact copy in 2 of 3 runs.

`plan_replacements` moves the stalled replicas back, but `ShareController` does not learn of `stalled_shards`. The server keeps
its share, and `rebalance_replicas` gives it replicas again about 0.4 s later. The slices of the meantime are only on it and on the
shard's other server, and it cannot pass them on without the rows before them.

A server that reports a stalled shard is now evicted if that shard has a synced replica on a live server, it does not
lack memory, and a third machine exists. `status` gives the reason. After each probation of 64 s it receives a few
replicas again, which are under-replicated until it reports them as stalled, 2 to 6 s later.

**Cost:** if the source is the one that other servers cannot reach, healthy servers are evicted, until half of the
machines remain.
