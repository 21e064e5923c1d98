# One slow worker in the fleet delays the replacement of a hung one to 15 s

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc`: `HungUnitMovesInTimeBesideSlowWorkers`

The deadline of a computation allowed 1.5 times the longest of the fleet's last 1,000, so one worker at 30% speed
extended it for all.

A computation is now also overdue halfway between its worker's usual time and 9.75 s, and then gets a backup
whatever the spread. Capping the spread itself was rejected: it would mark workers as stalled, and repeat every
long unit of a heavy-tailed job. The new rule is off while more than one in 200 computations is overdue and
finishes all the same. One counts only if its worker's next computation is normal, so workers that become slow do
not turn the rule off. The original script's wait fell from 15 s to 8.8 s.

A backup still waits for a free worker; see [that bug](killed-unit-waits-for-busy-workers.md).

**Cost:** a worker that becomes slow has up to three units of seconds repeated. Simulated log-normal units of 3 and
8 s repeat under 5% of the work with the rule, and repeated 2.7% and 4.5% without it.
