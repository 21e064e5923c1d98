# A server in a crash loop was awaited for the whole timeout

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/simulation/degraded_machine_test.cc::RestartWaitTest.ASecondFailureBeforeTheReplicasAreTakenBackEndsTheWait`

A server that failed at each start kept its shards log-only for 32 s and six failures. Only the failures of a server with replicas counted, and an awaited one has none.

The failures of an awaited server now count too, also a start and an exit between two checks. A damaged checkpoint, the first trigger, no longer ends a server.
With a real server that is killed whenever it has registered, the copies begin 1 s after its second failure.
