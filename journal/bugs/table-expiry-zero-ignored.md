# A table's own `expiry_runs=0` or `admission_count=0` is replaced by the command's value

- **Status:** fixed
- **Severity:** 1
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_admission_and_expiry.py::test_table_option_of_zero_overrides_the_command`

A table that was exempted from expiry lost its rows. The planner took 0 for "not given". It now tests whether the table names the
option, as it already did for `learning_rate` and `damping`, the only other options with defaults from the job.

**Cost:** none.
