# `max_reassignment_seconds` says 0.01 for a unit that waited 26 s

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc`: `ReassignmentTimeIncludesTheNewRead`

The time ended when the new read was assigned. For an aborted attempt or a backup it now ends at the grant, which
precedes the start by at most 80 ms. For input that was only read ahead it still ends at the assignment: such a
unit may wait for the window, however fast its recovery is.

**Cost:** none. The figure is higher for jobs with files.
