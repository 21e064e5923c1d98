# A worker that reaches no server prevents the pause for a hung unit

- **Status:** fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** the tester of the fixes to reassignment
- **Test:** `tests/unit/scheduler/scheduler_checkpoint_test.cc::WorkerThatHasNeverReachedAServerPreventsNoPause`

A unit hung two workers, and a firewall blocked the third one's connections to the servers. The job never paused, because
[that worker's wait counted as an outage](hung-worker-pauses-job-after-outage.md). No release had this bug.

**Fix:** an outage defers the pause only if a single worker has tried the unit, and a worker's wait counts as one only after its first commit.

**Cost:** if one worker hangs and all others have lost the servers, the job waits for them, as in any other outage.
