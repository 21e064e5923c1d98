# `--init-model ''` trains from scratch and exits with 0

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_command_options.py::test_empty_value_is_refused`

With an unset shell variable, `--init-model "$PREVIOUS"` published a model without the earlier nights. `--weight-column ''` dropped the
weights, and CLI11 converted an empty number to 0. Only `--job-id` and the entries of `--config` were checked.

Every option now refuses an empty value, except where that is a value of its own: in a list of column names, in `--etcd-key-prefix`, and in
`--dashboard`. An empty environment variable still counts as unset.

**Cost:** a script that passed an empty value to select the default, which no manual described, must omit the option.
