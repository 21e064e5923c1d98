# A directory is given a job of 0.3.0 whose files are in bytewise order

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the fixes to jobs
- **Test:** `tests/cluster/jobs/test_upgraded_commands.py::test_pattern_is_not_given_a_job_of_0_3_0_in_bytewise_order`

Release 0.3.0 started `--data days/day-10 days/day-9`. After the upgrade `--data days`, which means `day-9` first, resumed that job and exited with 0;
0.3.0 exits with 6. [The comparison of the order](old-job-order-ignored-for-directory.md) accepted the bytewise order of 0.1.0 and 0.2.0 for any earlier
release's job, but 0.3.0 never listed one location in that order.

**Fix:** bytewise order is accepted only for a manifest without `position_hash`. Release 0.3.0 writes that field in every plan with files, and its conversion
of an older job does not add it. `format_version` and the layout's sections would not do, since the conversion sets both.

**Cost:** none.
