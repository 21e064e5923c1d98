# A stale etcd log beside two empty disks discards commits without an operator's consent

- **Status:** open
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the core
- **Test:** `tests/cluster/test_coordinator_recovery.py::test_stale_log_does_not_replace_two_unmounted_disks`
- **Known issue:** If two coordinators start on empty directories, the third's log is used without `spotps recover`, even if it lacks acknowledged commits; the job then pauses and must be cancelled, although `submit` says that its committed work is kept.

One coordinator was down while 200 pushes were acknowledged. Everything stopped, and the other two started on empty
directories. The log then had about 100 of 300 pushes. The servers exited with "etcd was rolled back or replaced", and `submit`
advised a resume. No wrong model was published. Release 0.3.0 does the same. With one empty disk nothing is lost.

`select_seed` accepts one log beside two empty disks. If the disks are destroyed, no rule can recover the commits. If they
are only unmounted, waiting for `spotps recover` would keep them.

No fix was tried. Emptying the directories is the manual's way to accept the loss of
[corrupt logs](stale-log-replaces-two-corrupt-logs.md), and to restore a backup on one coordinator. Both would need another step, and
`recover` names only machines that do not run. The advice of `submit` needs a cause of the pause that it can tell from the others.

**Cost:** none.
