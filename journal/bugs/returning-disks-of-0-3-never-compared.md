# Returning disks of an earlier release join a provisional branch without a comparison

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the tester of the fixes to the core
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py::test_returning_disk_of_an_earlier_release_is_compared`

At the first start after an upgrade, two coordinators started on empty directories, and then with their disks, one at a time.
Of 26 acknowledged pushes 12 remained, and every server exited.

Releases up to 0.3.0 recorded no identity beside a log, so the coordinator took its disk for an empty one. It now inspects such a log
before it joins or reads a cluster that has a [provisional branch](two-emptied-disks-discard-commits.md).

**Cost:** none.

Release 0.5.0 [has no provisional branches](../minority-recovery.md), and the cluster waits instead.
