# The first night of a series cannot finish with another `--output`

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_first_night_finishes_with_an_output_outside_its_pattern`

The job of `--init-model 'models/*/model' --output models/1` had no earlier model. Its repetition with `--output spare-disk/1` exited with 1, as in release 0.3.0.
A command with another output is planned anew for the comparison, and planning refuses a pattern that matches neither a model nor the command's own.

**Fix:** the comparison with a job that has no warm start omits that check. A new job still gets it.

**Cost:** none.
