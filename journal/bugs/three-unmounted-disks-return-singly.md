# Three unmounted coordinator disks that returned one at a time lost the job

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py::test_job_survives_three_disks_that_return_one_at_a_time`

This is [three-empty-disks-start-a-new-cluster](three-empty-disks-start-a-new-cluster.md), whose record has the cause and the fix. The script that showed it in 0.5.0 passes with that fix.
