# A directory is given a job of 0.3.0 whose files are in bytewise order

- **Status:** open
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the fixes to jobs
- **Test:** `tests/cluster/test_upgraded_commands.py::test_pattern_is_not_given_a_job_of_0_3_0_in_bytewise_order`
- **Known issue:** An unfinished job of 0.3.0 that listed `day-10 day-9` is resumed in that order by a command that names their directory; 0.3.0 exits with 6.

`has_listing_order` accepts the bytewise order of 0.1.0 and 0.2.0 for any earlier release's job, but 0.3.0 never listed one location in that order.

No fix was tried. It needs the release that planned the job, and a job of 0.2.0 that 0.3.0 has converted has the same `format_version`.

**Cost:** none.
