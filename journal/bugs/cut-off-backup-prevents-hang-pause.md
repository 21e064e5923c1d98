# A backup that reaches no server prevents the pause for a hung unit

- **Status:** fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** the tester of the core
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc::BackupThatReachesNoServerPreventsNoPauseForAHungUnit`

A unit hung two workers, and its backup went to a third behind a firewall. The job never paused, because it waited for that attempt to
hang too. [The earlier fix](unreachable-worker-prevents-hang-pause.md) covered only such a worker's other units.

**Fix:** an attempt that has waited for servers for the outage timeout is not counted. The tester's script pauses after 26 s, with a timeout of 15 s.

**Cost:** none.
