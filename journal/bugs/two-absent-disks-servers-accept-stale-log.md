# Commits on two absent coordinator disks run again if no server contradicts the third log

- **Status:** open
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the author of the fix for returning disks
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py::test_commits_survive_a_start_without_any_disk_that_has_seen_them`
- **Known issue:** If two coordinators start on empty directories and no server's disk is newer than the third's log, the job continues from that log, and later acknowledged units run again, even if the two disks return. The model has each unit once.

This is what remains of [the loss of two disks](two-emptied-disks-discard-commits.md). A server stores its log position with each staged
update, so after a restart it cannot contradict a log that lacks only the commits since its last stage.

No fix is possible beside the unattended recovery. The disks that are present are then the same as if those commits had never
happened and two machines had been replaced, in which case the job must continue. Once it has, the two histories name different attempts
for one unit, and only one can stay. Storing the position on a server before each acknowledgement would add a sync to every
commit, and would not help if the servers' disks are absent too.

Waiting for an operator beside two empty directories would remove this case, but a coordinator may restart on any disk, and the job
must continue once all three run. Release 0.3.0 does, and `test_two_empty_disks_do_not_bootstrap_a_second_cluster` requires it.

**Cost:** none.
