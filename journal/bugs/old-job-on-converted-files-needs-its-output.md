# A job of 0.3.0 on separately converted files cannot finish with another `--output`

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the fixes to input
- **Test:** `tests/cluster/jobs/test_upgraded_commands.py::test_job_with_conflicting_conversions_finishes_with_another_output`

A column had timestamps in one converted file and other text in the second. After the upgrade, the job's command with another `--output` exited with 1.
Such a command is planned anew for the comparison, and planning now [refuses conflicting types](converted-null-column-changes-keys.md). No release has this bug.

**Fix:** plans that are made to resume an earlier release's job do not merge the files' types. That includes the plan that recovers a lost file list.

**Cost:** none.
