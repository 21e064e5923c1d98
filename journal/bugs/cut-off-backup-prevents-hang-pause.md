# A backup that reaches no server prevents the pause for a hung unit

- **Status:** fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** the tester of the core
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc::BackupThatReachesNoServerPreventsNoPauseForAHungUnit`, `tests/cluster/input/test_reassignment.py::test_cut_off_backup_of_a_worker_with_commits_prevents_no_pause`, `tests/unit/scheduler/faulty_workers_test.cc::CutOffBackupDelaysThePauseOnlyIfNoWorkerReachesTheServers`

A unit hung two workers, and its backup went to a third behind a firewall. The job never paused, because it waited for that attempt to
hang too. [The earlier fix](unreachable-worker-prevents-hang-pause.md) covered only such a worker's other units.

**Fix:** an attempt that has waited for servers for the outage timeout is not counted. The tester's script pauses after 26 s, with a timeout of 15 s.

That rule paused jobs during an outage of the servers. Excepting outages brought the bug back for a worker that had committed before,
whose own wait counted as one. Now hung workers probe the servers too. The attempt is not counted if, for 10 s, the coordinator has had its servers
and some worker has reached them all.

**Cost:** while an attempt cannot reach a server, workers in long computations also probe the servers every 5 s.
