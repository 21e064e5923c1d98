# A failover restarted the wait for a dead server

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/simulation/degraded_machine_test.cc::RestartWaitTest.AFailoverDoesNotRestartTheWait`

A server died, and the active coordinator restarted 40 s later. The copies began after 90 s instead of 48 s, because the start of the wait was only in memory.

The `HealthCheckpoint` in the log now has the time for which each server has been awaited. In the same run the copies began after 50 s.
It is logged each second while units commit, so a failover still repeats the part of a wait in which nothing committed.
