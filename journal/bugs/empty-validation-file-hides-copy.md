# The copy of `--validation` is not read if only files without rows remain

- **Status:** open
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the fixes to jobs
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_validation_file_without_rows_does_not_hide_the_copy` (expected to fail)
- **Known issue:** If files of a sealed job's `--validation` are deleted and the others have no rows, the repeated command exits with 1 although their copy exists; deleting the others too avoids it.

A job was sealed, and one of two validation files was deleted. The other had only a header. Nothing was lost.

`locate_validation_rows` compares the files with [the copy's listing](partly-deleted-validation-passes-gate.md) only if they yield a manifest, and files without rows yield an error.

No fix was tried. Reading the copy after any error would silently ignore malformed replacement rows.

**Left to try:** list and compare the files before their manifest is made.

**Cost:** none.
