# A trained job is not published if its deleted URL answers 410, 403 or 400

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_running_submitter_publishes_after_its_url_is_deleted`

The check of the input before publishing took only 404, or a refused signature, for a deleted file. The submitter exited with 1, and the
job stayed sealed. No release has that check.

Status 410 now means a deleted file everywhere. Before publishing, the command's input is already known to be the job's, so only a changed
file or an outage of an HTTP server stops it. A resume still refuses a URL without a query that answers 403: that input cannot be checked.

**Cost:** none.
