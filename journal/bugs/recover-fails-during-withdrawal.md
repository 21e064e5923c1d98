# `spotps recover` exits with 1 if the recovery withdraws a provisional branch

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the fixes to the core
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py::test_recover_loses_nothing_once_one_disk_has_returned`

One coordinator of a [provisional branch](two-emptied-disks-discard-commits.md) was lost, and another returned with its longer log.
`recover` failed with "Connection refused" in 2 of 2 runs, although the cluster recovered seconds later.

A coordinator closes its membership port while it restarts after a withdrawal, and the command took one failed poll for an error.
Once every survivor has answered, it now repeats a failed poll until its timeout.

**Cost:** a survivor that dies during the command is reported only at that timeout.

Release 0.5.0 [has no provisional branches](../minority-recovery.md), and the cluster waits instead.
