# A coordinator failover restarts the failure timeouts

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** a reading of the journal (K31)
- **Test:** `tests/cluster/test_reassignment.py::test_failover_does_not_restart_the_outage_timeout`, `tests/unit/scheduler/scheduler_checkpoint_test.cc::HangTimeoutContinuesAfterAFailover`
- **Known issue:** A coordinator failover restarts the timeout of a unit that hangs, so its job pauses later.

`FailurePolicy` kept its evidence in memory, so the next coordinator counted an outage from zero. The
[checkpoint](known-overlapping-faults.md) in each counters record now has the failing time of the 16 oldest failing
units, and the next scheduler continues from it. A pause clears it, so a resumed job has its whole timeout.
`scheduler_checkpoint_test.cc` checks both.

The cluster test had a limit of 15 s from the kill, which the failover and the retries' backoff can use up even
if no failing time is lost. It now compares the failing time that the status shows before and after the failover.

Still open: the timeout of a hang applies to one attempt, and a failover aborts all attempts. A sum over attempts
would blame a unit that is only slow. The counts of a unit's failures and lost workers restart too.

**Cost:** up to 16 entries in each counters record while units fail.
