# After `--output` is lost, one failed resume leaves a job on gzip input paused for good

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_later_conversion_of_lost_input_is_adopted`

A resume that ended after converting the input again left files with the old names and new times. The next resume only checked
that they opened, so it kept the manifest, and every worker refused the large ones.

A conversion now counts as lost unless it can be read as the manifest's version. The resume then adopts the later conversion,
after checking its row count. It also converts only after the command has been accepted.

**Cost:** none.
