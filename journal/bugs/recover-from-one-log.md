# A recovery from one lagging log loses the commits that only the two lost disks had

- **Status:** open
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the [check of lost coordinator disks](../coordinator-disk-check.md)
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py::test_job_pauses_after_recover_if_the_servers_have_later_commits` (passes; it shows the pause)
- **Known issue:** If two coordinators' disks are lost for good and the third was down while units committed, `spotps recover` loses those commits, and the job continues from its newest snapshot.

A commit is acknowledged once two coordinators have it. If both of those disks are lost while the third coordinator was down, no log has it. The cluster waits, and `spotps recover` accepts the loss.
The servers then contradict the log and exit, and the job continues from its snapshot.

That is two lost disks, one more than the guarantee covers. The servers' files have the rows, but not the log's records, so they cannot rebuild it. Waiting for all three disks would stop the job
whenever one coordinator is down, and a copy of the log on the servers would be a new mechanism. No fix was tried.
