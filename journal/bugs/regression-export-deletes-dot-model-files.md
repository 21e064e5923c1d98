# An export deletes the user's files whose names start with `.model-`

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the fixes to jobs, input and models
- **Test:** `tests/cluster/jobs/test_output_user_files.py::test_export_keeps_other_files_of_output`

A job removed `.model-version` and `.model-cache/` from its `--output`, and exited with 0. Release 0.3.0 keeps them.

`LocalOutput::begin_export` took every name with that prefix for the directory of an interrupted export. That directory is now
`.spotps-export-` and exactly 16 hexadecimal digits, and only such names are removed. The digits alone would not do, because a user
may name a model by its hash. A bucket's export removes only names with its job's ID.

**Cost:** none. No release used the former prefix.
