# A backup that reaches no server prevents the pause for a hung unit

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** the tester of the core
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc::BackupThatReachesNoServerPreventsNoPauseForAHungUnit`, `tests/cluster/test_reassignment.py::test_cut_off_backup_of_a_worker_with_commits_prevents_no_pause` (expected to fail)
- **Known issue:** A unit that hangs workers does not pause the job while its backup is on a worker that has lost all servers.

A unit hung two workers, and its backup went to a third behind a firewall. The job never paused, because it waited for that attempt to
hang too. [The earlier fix](unreachable-worker-prevents-hang-pause.md) covered only such a worker's other units.

**Fix:** an attempt that has waited for servers for the outage timeout is not counted. The tester's script pauses after 26 s, with a timeout of 15 s.

**Still open:** that rule paused jobs during an outage of the servers, so it now applies only without one. A worker that has committed before, and then loses
the servers, counts as such an outage: a tester's job was still running after 90 s, as in 0.3.0. Requiring other evidence of an outage is left to try.

**Cost:** none.
