# Another query with the same size and ETag is given the published model

- **Status:** open
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the job fixes
- **Test:** `tests/cluster/test_command_identity.py::test_other_query_with_the_same_etag_is_another_command`
- **Known issue:** With a reused `--output`, `?day=2` exits with 0 and the model of `?day=1` if both have the same size and ETag.

`identify_query` replaces the query with the size and ETag, but HTTP scopes an ETag to one URL. Release 0.3.0 exits with 0 too.

No fix has been tried.
