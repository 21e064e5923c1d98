# A rejected model is published if some validation files are deleted and all others change

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the fixes to jobs
- **Test:** `tests/cluster/jobs/test_pinned_validation.py::test_changes_of_the_files_do_not_change_the_verdict`

A job was sealed, one of two validation files was deleted, and the other gained two rows. A model that the gate rejects on 1,600 rows was published on 202.
The copy of the rows was read only if sizes and versions suggested a deletion, and those cannot distinguish an append from a replacement.

**Fix:** [the rows are pinned](../job-record.md) at the submission, and the gate reads only that copy.

**Cost:** replacing the files no longer changes a job's validation rows; that takes `--job-id` and another `--validation`.
