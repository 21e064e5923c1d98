# A job cannot resume with a renewed `?token=` URL

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the fixes to jobs, input and models
- **Test:** `tests/cluster/jobs/test_job_side_effects.py::test_job_resumes_with_renewed_token_parameter`

A regression from the fix for [other queries](other-command-reported-as-published.md): every parameter outside a
list of signing parameters selects the contents, so a renewed token of another scheme was another input. A longer
list would still miss some. A resume now adopts any query that answers with [the job's contents](same-etag-other-query-exits-0.md).

**Cost:** one more request for each such URL.
