# A server whose disk was too small for a replica was given one again and again

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/servers/test_server_storage.py::test_server_gets_no_replica_that_it_could_not_rewrite`

With room for 1.9 replicas, a joining server received one, stopped the job and lost it, without end: 16 units/s against 44, and 18 copies in 30 s.

**Cause:** a server's disk capacity excludes the space for rewriting its largest replica. An empty server has none, so it reported more than it had with one.

**Fix:** the report says how much it has excluded. If that is nothing, the coordinator subtracts one replica. The job then kept its rate, and no shard was copied.
