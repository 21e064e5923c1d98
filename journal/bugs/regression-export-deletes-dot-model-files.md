# An export deletes the user's files whose names start with `.model-`

- **Status:** open
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the fixes to jobs, input and models
- **Test:** `tests/cluster/test_output_user_files.py::test_export_keeps_other_files_of_output`
- **Known issue:** An export deletes the files and directories in a local `--output` whose names start with `.model-`.

A job removed `.model-version` and `.model-cache/` from its `--output`, and exited with 0. Release 0.3.0 keeps them.

`LocalOutput::begin_export` takes every name with `kClaimedDirectoryPrefix` for the directory of an earlier export. It should
also require the 16 hexadecimal digits that follow the prefix.

**Cost:** none.
