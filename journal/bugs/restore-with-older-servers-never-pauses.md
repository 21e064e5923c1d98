# After a restore whose servers' disks are older than etcd's, the job waits and does not pause

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/coordinators/test_coordinator_health.py::test_restore_with_older_server_disks_pauses_the_job`

The servers were restored from an earlier backup than the coordinators. The job waited, and `status` named the cause, but the manual
said that it pauses whenever the disks are from different times. No wrong model was published, and `cancel` worked.

The coordinators cannot tell this from both servers of a shard restarting on old disks, where the job must continue by itself once one
returns with its latest disk. So the job now does both: it pauses after `--outage-timeout-ms`, and the coordinator ends that pause once
every shard has a synced replica.

The pause requires that every holder of a shard runs with files of the job and lacks commits, and that nothing has committed under the
active coordinator, as after a restore. A server that is down, or whose disk has no files of the job, is lost, and the job waits for it as before.
That includes a backup from before the job.

**Cost:** if the latest disks return only after that timeout, the workers and the submitter have exited and must be started again.
