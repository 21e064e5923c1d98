# A coordinator failover restarts the failure timeouts

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** a reading of the journal (K31)
- **Test:** `tests/cluster/input/test_reassignment.py::test_unit_that_hangs_through_a_failover_pauses_the_job`, `tests/unit/scheduler/scheduler_checkpoint_test.cc::FailureCountContinuesAfterAFailover`

`FailurePolicy` kept its evidence in memory, so the next coordinator counted an outage from zero. The
[checkpoint](known-overlapping-faults.md) in each counters record now has the failing time and the counts of failures
and lost workers of the 16 oldest such units. A pause clears it, so a resumed job has its whole timeout.

A hang was worse: the failover aborts the attempt, but its worker stays in it, so a unit that had hung every worker
never paused the job. A worker now reports the units of a revoked attempt, which counts for as long as it computes.
Time for which the whole process was stopped is deducted (`test_stopped_worker_gets_no_unit_blamed_for_a_hang`).

`HangTimeoutContinuesAfterAFailover` had the hung worker drop its attempt and hang in a new one, which only a sum over
attempts would pass, and that blames a unit that is only slow. The worker now keeps its attempt, as a real one does, and the
pause must come between 95 and 110 s of the hang, where it was allowed 140 s. `test_failover_does_not_restart_the_outage_timeout`
compares the failing time before and after the failover, since its earlier limit of 15 s did not allow for the retries' backoff.

**Cost:** up to 16 entries in each counters record while units fail, and two numbers in a report for each revoked attempt.
