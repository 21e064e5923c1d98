# A listing with a moved and a new file publishes the previous input's model

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the jobs' fixes
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_listing_with_a_moved_and_a_new_file_is_other_input`

A job of `--data 'snapshots/*/part-*'` was left sealed, and its directory was replaced by one with a copy of its file and a new file.
The same command published the earlier model, with 100 of 5,100 rows, and exited with 0. The resume took the copy for a
[moved file](same-input-refused-with-other-paths.md), so no file was missing, and ignored the new file. No release has this bug.

**Fix:** files count as moved only if the command names no other new local file with rows. The same applies to `--validation`.

**Cost:** a resume whose files have both moved and gained a late file exits with 6, as in release 0.3.0.
