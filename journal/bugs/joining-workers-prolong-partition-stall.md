# A coordinator that was cut off from a shard did not resign while workers joined

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/simulation/coordinator_faults_test.cc::ALeaderThatCannotReachBothServersOfAShardResignsWhileWorkersJoin`

The active coordinator was cut off from both servers of a shard, while a worker joined every 2 s. Nothing was committed for the 24 s
of the observation. Each join restarted the timeout of [isolation](partial-partition-stall.md), because missing peers may be queued
behind a mass join.

A join no longer excuses a lost server that a standby hears: the coordinator's own probe of that server fails, and it is in no queue.
The resignation still takes a worker's failure timeout, so commits stop for about 8 s.

**Cost:** none.
