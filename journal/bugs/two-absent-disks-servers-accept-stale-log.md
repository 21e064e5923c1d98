# Commits on two absent coordinator disks run again if no server contradicts the third log

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the author of the fix for returning disks
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py::test_commits_survive_a_start_without_any_disk_that_has_seen_them`

This is what remains of [the loss of two disks](two-emptied-disks-discard-commits.md). A server stores its log position with each staged
update, so after a restart it cannot contradict a log that lacks only the commits since its last stage.

No fix was possible beside the unattended recovery: the disks that are present look the same as if those commits had never happened.
So [one log is now used only after `spotps recover`](../minority-recovery.md). The test also had to return the servers' latest disks, without which no log could continue.

**Cost:** one command after the loss of two coordinator disks.
