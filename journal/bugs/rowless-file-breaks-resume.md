# An input file without rows makes a resume fail, or hides a change

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_file_that_has_gained_its_first_rows_has_changed`

The manifest omits files without rows, but the resume assumed that it had every file that is not 0 bytes long. URLs were paired by
order, such a file counted as new, and its change went unseen.

The workload now records these files, and one that gains rows has changed. A listed file counts as new only if its header shows
rows, which also serves the jobs of earlier releases, and Parquet. URLs are paired by identity.

**Cost:** an added field, `Workload.rowless_files`.
