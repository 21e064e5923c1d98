# The copy of `--validation` is not read if only files without rows remain

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the fixes to jobs
- **Test:** `tests/cluster/jobs/test_pinned_validation.py::test_changes_of_the_files_do_not_change_the_verdict`

A job was sealed, and one of two validation files was deleted. The other had only a header, which was an error before the files were compared with the copy.

**Fix:** [the rows are pinned](../job-record.md), so a repeated command does not open the files.

**Cost:** none.
