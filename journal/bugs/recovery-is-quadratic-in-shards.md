# With 4,096 shards, restarted servers committed nothing for 24 s or more

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/servers/test_many_shards_and_tables.py::test_recovery_takes_time_linear_in_the_shards`

**Cause:** each reply with slices, each installed copy and each finished checkpoint visited all replicas, some of them several times. Removing a group's stalled replicas and answering a query were quadratic by themselves.

**Fix:** replies and copies share one call of `apply_batches`, after 10 us for each replica. Due checkpoints wait in a queue, the next copy is searched from the last one, and the disk budget keeps running totals.
Sharing the calls alone left commits stopped for over 15 s; the checkpoints' passes were then the largest cost.

Commits now resume after 4 s on four shared cores. At a load of 200 that took 11 s, and over 15 s on two cores, because two servers had to copy half of the shards. Copying and syncing 4,096 shards takes 2.2 s of CPU time instead of 29. The periodic maintenance and each log update still visit all replicas.
