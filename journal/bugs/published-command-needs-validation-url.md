# A published command exits with 1 once its `--validation` URL has expired

- **Status:** open
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the job fixes
- **Test:** `tests/cluster/test_command_identity.py::test_published_command_needs_no_validation_url`
- **Known issue:** A repeated published command exits with 1 if its `--validation` URL has expired and has a query besides a known signature.

`identify_query` hashes the size and ETag if the URL answers, and otherwise the query. This is a regression from the fix of
[a renewed token](published-command-with-renewed-token.md); release 0.3.0 exits with 0. The model could record both hashes.

No fix has been tried.
