# Another query with the same size and ETag is given the published model

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the job fixes
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_other_query_with_the_same_etag_is_another_command`, `test_expired_url_of_an_earlier_release_is_renewed_only_with_the_job_id`, `test_model_of_release_0_3_0_is_not_given_to_a_url_without_its_job_id`

A query that answered with the recorded size and ETag counted as a renewed signature, but HTTP scopes an ETag to one URL: nginx makes
it from the size and the second of the last write. Day 2's command got day 1's job or model, and exited with 0.

A hash of the first and last 16 KiB still confused files that differ only in between. A parameter's name does not show whether it signs or selects.

**Fix:** since release 0.4.0 the job and the model record a hash of all bytes of each URL that has a query besides a known signature, and another query
must answer with the same hash. Earlier releases recorded only a size and an ETag, which prove nothing. Their job is refused with 6 for another
query, and their model with 1 for any HTTP URL or `--worker-command`. Both errors name [`--job-id`](../job-record.md).

**Cost:** the submitter downloads each such URL once more before the job starts. On 545 MB of synthetic rows over loopback, `train` took 3.3 to 3.5 s
both with and without the download (three runs each); a real link was not measured.
