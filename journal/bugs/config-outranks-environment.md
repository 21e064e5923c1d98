# `--config` overrides a worker's environment variables

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the deployment
- **Test:** `tests/cluster/jobs/test_command_options.py::test_environment_precedes_the_configuration_of_a_worker`

`--name`, `--spot-notice` and `--spot-notice-address` did not declare their variables, so the file's entries were not skipped.
They now do, like the other options with documented variables. An unknown section without entries is now an error too.

**Cost:** none.
