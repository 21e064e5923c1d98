# Three unmounted coordinator disks start a new cluster, which they then join

- **Status:** open
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the [check of lost coordinator disks](../coordinator-disk-check.md)
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py::test_job_survives_three_disks_that_return_one_at_a_time`
- **Known issue:** If all three coordinators start without their disks, they form a new cluster, and `submit` continues from the newest snapshot, if any. Disks that return one at a time join that cluster; return them together to keep every commit.

Release 0.4.0 does the same. Servers that ran throughout exit with "the coordinators have no job". Restarted ones join the new job and keep the old job's files.
Each returning log is kept as `etcd/retained-member-*`.

The coordinators cannot tell this from a first start. A new job could pause while a server has the files of an unknown job. But servers never delete those, so that would
pause every later job of a cluster whose log was discarded on purpose, which is the documented procedure. It was not built.
