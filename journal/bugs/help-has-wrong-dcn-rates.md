# --help states wrong default learning rates for dcn

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/models/test_dcn_logs.py::test_help_states_the_default_rates`

`--help` of 0.5.0 stated 0.1 and 1.5, while jobs used 0.25 and 0.7. The descriptions repeat the numbers as text. They are corrected, and the test compares them with a job's `model.json`.
