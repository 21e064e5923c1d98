# Commands aborted if standard error could not be written

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_standard_error.py::test_exit_status_with_unwritable_standard_error`

With `2>/dev/full`, a repeated, a rejected and a refused `submit` ended with SIGABRT instead of 0, 3 and 1, because
`fmt::print` throws if its write fails.

Such messages now go through `base::print_diagnostic`, which ignores the failure. A closed standard error is opened as
`/dev/null`, so that no file or socket gets its descriptor.

**Cost:** none.
