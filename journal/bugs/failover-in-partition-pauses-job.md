# One hung worker pauses the job after a failover during a network partition

- **Status:** fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** the tester of the fixes to reassignment
- **Test:** `tests/unit/scheduler/scheduler_checkpoint_test.cc::HungWorkerPausesNoJobAfterAFailoverDuringAPartition`

One of four workers hung, all lost the servers for longer than `--outage-timeout-ms`, and the active coordinator restarted. The job paused with
"hangs ... (1 tried)" in 4 of 7 runs. A worker's wait [counted as an outage only after its first commit](unreachable-worker-prevents-hang-pause.md),
and a new coordinator knows of no worker's commits.

**Fix:** from a failover until the next commit, every worker's wait counts. The tester's script finished in 4 of 4 runs.

**Cost:** if no unit commits after a failover, a worker that has never reached a server counts as being in an outage too. It then defers the pause for
a hung unit until it reaches the servers or leaves. To tell the two apart, a worker's hello would have to say whether it has committed.
