# With slow name lookups, a restarted coordinator cannot rejoin

- **Status:** open
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the core
- **Test:** `tests/cluster/test_name_resolution.py::test_coordinator_rejoins_although_every_lookup_is_slow`
- **Known issue:** While every lookup of the names in `--coordinators` takes over 1.5 s, a restarted coordinator cannot rejoin etcd, and exits with 1. The job continues on the other two.

The only name server answered after 2.5 s. The restarted coordinator's etcd failed eight times with "cannot fetch cluster info from peer urls".
With lookups of 1.3 s it rejoined after 18 s. Release 0.3.0 fails too. It is a remaining case of [a silent name server](one-name-server-down.md).

etcd resolves its peers' names itself, and allows a second plus the election timeout for a connection, including the lookup.

No fix was attempted, because both candidates harm more common cases. Numeric peer URLs would not match the members' certificates, nor follow
a name to a new machine. A longer election timeout for the joining member would delay every failover for as long as it runs.

**Cost:** none.
