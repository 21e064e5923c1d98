# A command that omits a column option is given a job of 0.1.0

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_upgraded_commands.py::test_command_without_a_column_option_is_not_given_the_job`

After an upgrade, a command without the job's `--label-column`, `--ignore-columns` or `--real-columns` published that job's model, as in release 0.3.0.
Such a job has no fingerprint of its command, and the comparison with its schema accepted every omitted option.

**Fix:** the command must have each column option that 0.1.0 cannot have supplied itself. That release chose only a default label column, and took options
only from binary input.

**Cost:** none.
