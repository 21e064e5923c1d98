# The job stood still while the active coordinator alone could not reach two servers

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the clients' history
- **Test:** `tests/simulation/coordinator_faults_test.cc::CoordinatorFaultsTest.ALeaderThatCannotReachBothServersOfAShardResigns`

The same bug as [partial-partition-stall](partial-partition-stall.md), found independently with five servers.

**Cost:** none beyond that fix.
