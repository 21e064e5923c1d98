# A published command that is repeated with a renewed `?token=` exits with 1

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/test_command_identity.py::test_published_command_is_recognized_with_a_renewed_token`

The model recorded each URL's query, except for the parameters of known signatures. No release has this bug.

A URL that has an ETag is now recorded by its size and ETag instead of that query, which is the rule of a resume.

**Cost:** one request for each `--validation` URL with such a query, which must still answer when the command is repeated.
