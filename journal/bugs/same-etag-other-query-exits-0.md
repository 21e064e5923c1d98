# Another query with the same size and ETag is given the published model

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the job fixes
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_other_query_with_the_same_etag_is_another_command`, `tests/cluster/jobs/test_command_identity.py::test_expired_url_of_an_earlier_release_is_renewed` (expected to fail)
- **Known issue:** An earlier release's model of `?day=1`, or its job once that URL has expired, is given to `?day=2` if both have the same size and ETag.

A query that answered with the recorded size and ETag counted as a renewed signature, but HTTP scopes an ETag to one URL: nginx makes
it from the size and the second of the last write. Release 0.3.0 exits with 0 too. A resume had the same mistake, and gave day 1's sealed
job to day 2's command (`test_other_query_with_the_same_etag_is_not_given_the_sealed_job`).

The first fix recorded a hash of the first and last 16 KiB, and still confused files that differ only in between. A parameter's name does
not show whether it signs or selects, and refusing a [renewed token](renewed-token-url-cannot-resume.md) was itself a bug.

**Fix:** the job and the model record a hash of all bytes of each URL that has a query besides a known signature. Another query must answer
with the same hash. The hash is taken before the job is submitted, because the job can outlive both its submitter and its token. If the job's
URL had no such query, it is hashed when another query appears, and that query is refused if the job's URL no longer answers
(`test_sealed_job_with_a_deleted_url_is_not_given_to_another_query`).

No fix is possible for what earlier releases stored: once the URL has expired, a size and an ETag are all that is known of its contents, and
their renewed tokens must still be accepted.

**Cost:** the submitter downloads each such URL once more before the job starts, within its token's lifetime, and once for each repetition with
another query. The parameters that the SDKs of S3 and Cloud Storage add to a presigned URL now count as part of the signature, so those URLs are
not downloaded. A field in the job's file list, and up to two keys in `job_settings`.
On 545 MB of synthetic rows over loopback, `train` took 3.3 to 3.5 s both with and without the download (three runs each); a real link was not measured.
