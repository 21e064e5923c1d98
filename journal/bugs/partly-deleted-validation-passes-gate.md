# A rejected model is published if some files of `--validation` are deleted

- **Status:** open
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the fixes to jobs
- **Test:** `tests/cluster/test_command_identity.py::test_partly_deleted_validation_rows_still_reject_the_model`
- **Known issue:** If some but not all files of `--validation` are deleted before a repeated command exports the job, the model is judged on the remaining rows.

A model that the gate rejects on 1,600 rows was published on 200, as in 0.3.0. `locate_validation_rows` reads [the copy](sealed-job-needs-its-validation.md)
only if a location has no file at all.

No fix was tried. The copy could record its listing, and be read whenever the present one is a strict subset of it.

**Cost:** none.
