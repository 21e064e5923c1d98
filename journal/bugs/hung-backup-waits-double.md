# A hung backup of a silent worker's unit is replaced after 17 s

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the core
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc::HungBackupOfASilentWorkersUnitIsReplacedInTime`

Units took 2 s, and one worker ran at 30% speed. A worker was revoked silently, and the backup of its unit hung in a busy loop.
The timeouts of a second attempt are doubled, because its unit may be slow everywhere, although the first one's silence is no evidence of that.

**Fix:** only earlier attempts that are still live count, and not those whose worker is silent or alone waits for an unresponsive
server. The tester's script now measures 5.0 s.

**Cost:** a unit that is long everywhere gets one more backup for each worker that it loses.
