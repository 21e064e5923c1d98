# After a restore whose servers' disks are older than etcd's, the job waits and does not pause

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the operator's tools
- **Test:** none; only the manual has changed

The servers were restored from an earlier backup than the coordinators. The job waited, and `status` named the cause, but the manual
said that it pauses whenever the disks are from different times. No wrong model was published, and `cancel` worked.

The coordinators cannot tell this from both servers of a shard restarting on old disks, where the job must wait and continue by itself
once one returns with its latest disk. The manual now distinguishes newer and older disks. The behaviour is unchanged.

**Cost:** none.
