# Failovers 7 s apart postpone the pause for a hung unit

- **Status:** fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** the tester of the core
- **Test:** `tests/unit/scheduler/scheduler_checkpoint_test.cc::RepeatedFailoversDoNotPostponeThePauseForTheOnlyWorker`

A unit hung the only worker, and the active coordinator was killed every 7 s. The job had not paused after 101 s, with an outage
timeout of 15 s. Each rejoin [leaves other workers 10 s](hung-worker-pauses-job-after-outage.md) to take the unit, even if there are none.

**Fix:** the rejoin of the previous coordinator's only worker defers nothing, unless the outage has lasted over 10 s. The tester's script pauses after 21 s.

**Cost:** none.
