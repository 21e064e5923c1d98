# A job of 0.3.0 on converted files with a further column cannot finish with another `--output`

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the input fixes
- **Test:** `tests/cluster/jobs/test_upgraded_input.py::test_job_with_a_further_column_finishes_with_another_output`

The command exited with 6, because its plan had an optional column that the job lacked. The fix of
[converted-input-drops-optional-column](converted-input-drops-optional-column.md) also applied to the plan that is compared with an earlier job.

**Fix:** that plan takes the first converted file's columns, as it takes its types.

**Cost:** none.
