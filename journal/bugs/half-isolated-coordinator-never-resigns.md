# A coordinator that hears no standby and half of the servers never resigns

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/simulation/coordinator_faults_test.cc::CoordinatorFaultsTest.ALeaderWithoutStandbysResignsIfTheJobWaitsForAServer`

The active coordinator's port was cut from the other machines, but etcd and the workers reached it. Nothing committed for the 40 s of the cut, as in 0.3.0.
Without a standby's ping, it resigned only if more than half of the servers with replicas were missing.

**Fix:** it also resigns if the job waits for any lost server.

**Cost:** if no coordinator reaches another and a server is really down, the role changes every few seconds while the job waits.
