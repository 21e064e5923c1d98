# A stale `SPOTPS_CREDENTIALS` fails commands that do not use it

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the deployment
- **Test:** `tests/cluster/jobs/test_command_options.py::test_variable_that_a_command_does_not_use_is_not_checked`

CLI11 reads and validates the variables of every command. Those of the commands that do not run are now removed before the
parsing, which also covers `SPOTPS_COORDINATORS`.

**Cost:** none.
