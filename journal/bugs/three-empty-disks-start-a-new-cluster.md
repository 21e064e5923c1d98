# Three unmounted coordinator disks start a new cluster, which they then join

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the [check of lost coordinator disks](../coordinator-disk-check.md)
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py::test_job_survives_three_disks_that_return_one_at_a_time`

Three empty directories cannot be told from a first start, so they form a new cluster. A disk that returned alone then joined it, because both peers served one cluster.
After the third, every commit of the old cluster was in `etcd/retained-member-*`, which nothing reads. Release 0.4.0 does the same.

A disk now never joins a cluster with another ID, and never starts one. The first returning disk waits and says why. With the second, the new cluster loses its quorum, and the existing rule
restarts the cluster that has two of the three logs. The simulation runs this sequence under faults, and two mutations undo the rule.

**Cost:** a coordinator that is given another cluster's directory stays out until it is emptied, where 0.4.0 joined and kept the log. The cluster has two voters meanwhile.

**Not changed:** the new cluster still starts without a wait, and what is submitted to it is dropped when the disks return. A new job could pause while a server has the files of an unknown job. But servers never delete those, so that would
pause every later job of a cluster whose log was discarded on purpose, which is the documented procedure.
