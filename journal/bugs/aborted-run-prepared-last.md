# A killed worker's run waits until its new worker has read its own, older file

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/unit/input/input_pipeline_test.cc`: `UrgentUnitsArePreparedWhileOlderRunsFillTheMemory`

The coordinator would have granted the aborted run first, but the worker's pipeline gave every thread and all
memory to its oldest units, and the run waited over 26 s. An assignment now says how many of its first units are
urgent: those of an aborted attempt or a backup. The pipeline opens them at once, prepares them on one more thread,
and lets two of their runs exceed the budget. If memory is short, or the input is shuffled, it reads them apart
from the rest of their split, so that their source is freed at once. The original script's wait is 2.0 s.

**Cost:** one more field in an assignment. After a fault, a worker may exceed `--input-memory-mib` by two runs and
a reader for each aborted attempt, and read a split's start twice.
