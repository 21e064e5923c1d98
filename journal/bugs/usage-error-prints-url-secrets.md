# A usage error printed a URL with its password and signature

- **Status:** fixed
- **Severity:** 2
- **Area:** Security
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/deployment/test_other_users.py::test_usage_error_omits_the_secrets_of_a_url`

CLI11 quotes unexpected and invalid arguments, and the error for an unreadable `--config` quoted its path. `run_command_line` now redacts every URL among the arguments in whatever the parser prints.
