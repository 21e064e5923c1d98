# With slow name lookups, a restarted coordinator cannot rejoin

- **Status:** open
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the core
- **Test:** `tests/cluster/coordinators/test_name_resolution.py::test_coordinator_rejoins_although_every_lookup_is_slow`, `test_coordinator_rejoins_once_lookups_succeed_again`
- **Known issue:** While every lookup of the names in `--coordinators` takes over 1.5 s, a restarted coordinator cannot rejoin etcd. It keeps trying, and the job continues while the other two run.

The only name server answered after 2.5 s. The restarted coordinator's etcd failed eight times with "cannot fetch cluster info from peer urls",
and the coordinator exited with 1. With lookups of 1.3 s it rejoined after 18 s. Release 0.3.0 fails too. It is a remaining case of
[a silent name server](one-name-server-down.md).

etcd resolves its peers' names itself, and allows a second plus the election timeout for a connection, including the lookup.

The exit is fixed: that error no longer counts as a local fault, so the coordinator rejoins once lookups are fast again.

A longer timeout was tried for the joining member, with lookups of 2.5 s. With `--etcd-election-timeout-ms 3000` it did not rejoin within 70 s,
because its resolver gives up after two attempts of 1 s. With `RES_OPTIONS=timeout:3` on all coordinators as well, it rejoined after 32 to 44 s in three runs.
That was not made automatic: etcd cannot lower the timeout afterwards, so it would delay every failover for as long as the member runs.
Numeric peer URLs would not match the members' certificates, nor follow a name to a new machine.

**Cost:** a coordinator whose peers' etcd ports are blocked logs each failure and retries, instead of exiting.
