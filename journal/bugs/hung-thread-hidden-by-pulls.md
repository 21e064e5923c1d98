# A hung thread is not replaced while its worker's other threads pull

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc`: `HungThreadMovesInTimeWhileOtherThreadsPull`

A computing attempt was judged by any pull of its worker, because a pipelined thread may be waiting for that pull.
Young pulls of other threads thus hid it for over 30 s. Another attempt's pull now excuses only its own duration.
The original script's wait is 5.7 s.

A worker still reports one inactive time for the whole process, so the hang is found by the compute deadline, and
not by the missing CPU time.

**Cost:** none.
