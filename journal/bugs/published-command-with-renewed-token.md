# A published command that is repeated with a renewed `?token=` exits with 1

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_published_command_is_recognized_with_a_renewed_token`

The model recorded each URL's query, except for the parameters of known signatures. No release has this bug.

Another query is now accepted if it answers with the recorded contents, which is the rule of a resume.

**Cost:** that of [the comparison of the contents](same-etag-other-query-exits-0.md).
