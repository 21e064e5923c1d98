# After a restore whose servers' disks are older than etcd's, the job waits and does not pause

- **Status:** open
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/test_coordinator_health.py::test_restore_with_older_server_disks_pauses_the_job`
- **Known issue:** If the servers are restored from an earlier backup than etcd, the job waits for their later disks instead of pausing, and `submit` does not exit until it is cancelled.

The servers were restored from an earlier backup than the coordinators. The job waited, and `status` named the cause, but the manual
said that it pauses whenever the disks are from different times. No wrong model was published, and `cancel` worked.

The coordinators cannot tell this from both servers of a shard restarting on old disks, where the job must wait and continue by itself
once one returns with its latest disk. The disks are the same in both cases, so any rule breaks one of the two promises. Waiting loses nothing, and
the manual describes it.

**Cost:** none.
