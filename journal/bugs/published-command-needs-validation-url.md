# A published command exits with 1 once its `--validation` URL has expired

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the job fixes
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_published_command_needs_no_validation_url`

The model recorded a URL's size and ETag instead of its query, so the URL had to answer when the command was repeated. This was a
regression from the fix of [a renewed token](published-command-with-renewed-token.md); release 0.3.0 exits with 0.

The model now records one hash of the queries and one of the contents, for `--data` and for `--validation` separately. Either must match,
and the contents are requested only if the queries differ.

**Cost:** that of [the comparison of the contents](same-etag-other-query-exits-0.md).
