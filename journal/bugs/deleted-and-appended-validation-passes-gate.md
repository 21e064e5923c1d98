# A rejected model is published if some validation files are deleted and all others change

- **Status:** open
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the fixes to jobs
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_appended_validation_file_does_not_hide_a_deleted_one` (expected to fail)
- **Known issue:** If some files of `--validation` are deleted and every other is appended to or touched before a repeated command exports the job, the model is judged on the remaining rows.

A job was sealed, one of two validation files was deleted, and the other gained two rows. A model that the gate rejects on 1,600 rows was published on 202.
This is a remainder of [an earlier bug](partly-deleted-validation-passes-gate.md).

`check_no_file_is_deleted` takes any other size or version as a replacement of the file, and the copy is not read if the user has replaced every file.

No fix was tried. Sizes and versions cannot distinguish an append from a replacement.

**Left to try:** store a hash of each file's bytes with the copy, and compare it with the same range of the present file.

**Cost:** none.
