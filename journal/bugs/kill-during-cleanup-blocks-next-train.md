# A `train` that is killed while it deletes `cluster/` blocks the later nights

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_train_that_is_killed_in_its_cleanup_blocks_no_later_command`

Every later command with the same `--work-directory` exited with 1, as in release 0.3.0. The deletion began with `layout.json`, so the
rest was taken for a user's files.

That file is now renamed to `layout.json.pending`, which already marked the data of an interrupted planning, and is deleted last. The
next job or the repetition of the published command removes what it marks.

**Cost:** one `fsync` of a directory at the end of `train`.
