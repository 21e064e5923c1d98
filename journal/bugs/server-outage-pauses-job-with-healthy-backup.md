# An outage of the servers paused a job whose hung unit had a healthy backup

- **Status:** fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** a tester of the fixes
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc::ServerOutagePausesNoJobWhoseHungUnitHasAHealthyBackup`

Two workers hung in one unit, and its third attempt waited for servers that were down for longer than the outage timeout.
Since [another fix](cut-off-backup-prevents-hang-pause.md) such an attempt did not count, so the job paused.

It now counts while any worker waits for an outage, and for 10 s afterwards.

**Cost:** the pause for a unit that hangs everywhere can wait for the outage's end.
