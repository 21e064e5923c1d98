# A command with another order of `--data` publishes the unfinished job's model

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_other_order_of_the_locations_is_other_input`, `tests/cluster/jobs/test_upgraded_commands.py::test_other_order_of_the_locations_is_not_given_the_job`

`--data late.svm day.svm` resumed the job of `--data day.svm late.svm`, and exited with 0. On drifting rows that model predicted 0.214, and the command's own
0.820. This was a regression of [the fix for earlier releases' jobs](old-job-needs-its-output.md), which compared every job's files as a set.

**Fix:** the files must be in the order of the command's plan. An earlier release's job may instead follow the order of the command's locations, with any order
within each. A job of 0.1.0 had the same mistake in its own comparison.

**Cost:** none.
