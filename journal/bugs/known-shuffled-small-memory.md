# With 16 MiB of input memory, a killed worker's shuffled run waits behind the new worker's older units

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/unit/input/input_pipeline_test.cc`: `UrgentUnitsArePreparedWhileOlderRunsFillTheMemory`

Only the oldest stream could exceed the budget. [Urgent units](aborted-run-prepared-last.md) now may too. The
original script's wait fell from over 24 s to 0.7 s.

**Cost:** see that fix.
