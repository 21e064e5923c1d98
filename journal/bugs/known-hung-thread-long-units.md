# A thread that hangs in a busy loop is replaced after 13.6 s if units take 9 s

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc`: `BusyLoopMovesInTimeIfUnitsTakeUnderTenSeconds`, `BusyLoopMovesInTimeIfUnitsTakeLonger`
- **Known issue:** A thread that hangs in a busy loop is replaced after more than 10 s if normal units often take about that long.

The deadline was the unit's usual time plus at least 3.3 s, and a backup also had to be predicted to finish first.
The [rule for overdue computations](hang-beside-slow-worker.md) covers units of up to 9.75 s. The original script's
wait is 9.4 s.

Longer units cannot be fixed: until its usual time has passed, a busy loop reports exactly what work does.

**Cost:** see that rule.
