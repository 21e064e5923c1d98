# An active coordinator that could not reach two servers stalled the job

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the coordinators
- **Test:** `tests/simulation/coordinator_faults_test.cc::CoordinatorFaultsTest.ALeaderThatCannotReachBothServersOfAShardResigns`

The active coordinator was cut off from two of six servers, which shared a shard. Nothing was committed for as long as
the cut lasted, although the standbys reached every server. It resigned only if the servers that kept asking a standby
outnumbered its own.

Standbys now report which server processes keep asking them. The active coordinator counts as isolated while one of
those is lost and still has replicas, because no unit can commit then. A lost server that can be replaced causes no
failover.

A link that is merely lossy or slow towards the workers still causes no failover.

**Cost:** 8 bytes in a standby's ping for each such server. If every coordinator is cut off from a needed server, the
role keeps moving.
