# An empty value in `--config` takes the next entry as its value

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the deployment
- **Test:** `tests/cluster/jobs/test_command_options.py::test_invalid_configuration_line_is_named`

`name = ""` was passed as `--name=`, and CLI11 then took `--machine=rack-1` for the name, so two replicas shared a rack. An empty
value in the file is now an error with its line, quoted or not. The command line had the same mistake: there `--name=` now means
`--name ''`, which is [refused too](empty-option-values-accepted.md).

**Cost:** none.
