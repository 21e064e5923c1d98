# Errors about an HTTP `--init-model` print the URL's password and query

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_error_about_init_model_omits_secrets`

Three messages did not call `redact_location`, and the `?` of a query made the URL a pattern. They are now redacted, and only a
local path or an `s3://` URL can be a pattern. The other messages about `--init-model` name such a location. Two testers found
this bug.

**Cost:** none.
