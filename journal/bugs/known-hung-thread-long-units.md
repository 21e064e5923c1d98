# A thread that hangs in a busy loop is replaced after 13.6 s if units take 9 s

- **Status:** partly fixed; the rest is a [stated limit](../../docs/guarantees.md#limits)
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc`: `BusyLoopMovesInTimeIfUnitsTakeUnderTenSeconds`, `BusyLoopMovesInTimeIfUnitsTakeLonger`
- **Known issue:** If units take over 10 s, a unit that hangs in a busy loop is replaced only after their usual time: 22.6 s with units of 15 s.

The deadline was the unit's usual time plus at least 3.3 s, and a backup also had to be predicted to finish first.
The [rule for overdue computations](hang-beside-slow-worker.md) covers units of up to 9.75 s. The original script's
wait is 9.4 s.

Longer units cannot be fixed: until its usual time has passed, a busy loop reports exactly what work does.

**Cost:** see that rule.

**Independent review:** no fix exists for longer units. A hung and a working thread differ only in their future, so only [computing every unit twice](../spare-worker.md) would meet the deadline.
A progress call would need a change of each program, and a loop that hangs can call it too. This is a stated limit of P4; the test keeps its expected failure.
