# One hung worker pauses the job after a long outage

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the fixes to reassignment
- **Test:** `tests/unit/scheduler/scheduler_checkpoint_test.cc::HungWorkerThatRejoinsFirstLeavesOthersTimeToRejoin`, `tests/unit/scheduler/scheduler_checkpoint_test.cc::HungWorkerPausesNoJobWhileGrantsWaitForServers`, `tests/unit/scheduler/scheduler_checkpoint_test.cc::HungWorkerPausesNoJobWhileAnotherWaitsInAPush`

One of three workers hung, and the coordinators, the servers or both were down for longer than `--outage-timeout-ms`. The job paused with "hangs
... (1 tried)". A unit with fewer than three attempts was blamed once all of them were overdue, although the outage had prevented a backup. 0.3.0 did that
in an outage of the servers. The other variants came with [the fix](failover-restarts-failure-timeouts.md) that counts attempts which a failover has aborted.

**Fix:** the scheduler records when a worker last rejoined, and when one that is not hung was last silent or waited for servers. A single
hung attempt or read pauses the job only 10 s and two typical units after that.

**Cost:** a unit that hangs the only worker pauses the job that much later after an outage.
