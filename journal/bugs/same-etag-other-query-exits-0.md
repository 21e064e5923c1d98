# Another query with the same size and ETag is given the published model

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the job fixes
- **Test:** `tests/cluster/test_command_identity.py::test_other_query_with_the_same_etag_is_another_command`
- **Known issue:** With a reused `--output`, `?day=2` exits with 0 and the model of `?day=1` if both have the same size, ETag, and first and last 16 KiB.

A query that answered with the recorded size and ETag counted as a renewed signature, but HTTP scopes an ETag to one URL: nginx makes
it from the size and the second of the last write. Release 0.3.0 exits with 0 too. A resume had the same mistake, and gave day 1's sealed
job to day 2's command (`test_other_query_with_the_same_etag_is_not_given_the_sealed_job`).

The job and the model now also record a hash of the first and last 16 KiB of each URL that has a query besides a known signature. These
include a gzip file's checksum and the end of a Parquet footer. Another query must answer with the same hash. If the job has none, because
an earlier release planned it or its URL had no such query, the hash is taken from the job's own URL while that answers.

Files that differ only in between are still confused, and that case of the test is expected to fail. A parameter's name does not show
whether it signs or selects, so a complete fix must either download the whole input once more for every job, or refuse a
[renewed token](renewed-token-url-cannot-resume.md), which was itself a bug.

**Cost:** three requests and 32 KiB for each such URL when a job starts or resumes, a field in the job's file list, and up to two keys in
`job_settings`.
