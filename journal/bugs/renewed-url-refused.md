# A renewed URL is refused without an ETag, or for a compressed file of a job of 0.1.0

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_token_of_a_url_without_an_etag_can_be_renewed`, `test_expired_url_of_an_earlier_release_is_renewed_only_with_the_job_id`, `tests/cluster/jobs/test_upgraded_commands.py::test_other_version_of_a_compressed_file_needs_the_job_id`, `test_job_of_0_1_0_converts_another_version_of_a_file_again` (expected to fail)
- **Known issue:** A job of 0.1.0 on compressed input cannot be trained further if its conversions are lost and its URLs have new signatures, or its files new modification times.

Both resumes exited with 6, so the job could only be discarded. Without a version, an earlier release's job has recorded only a size, which cannot
tell `?token=2` from `?day=2`. Release 0.1.0 recorded a converted file's source only as a hash in the conversion's name, which includes the query.

**Fix:** no rule can infer the answer, so the user gives it: with [`--job-id`](../job-record.md) the new URL replaces the old one if size and version
are equal, and a job of 0.1.0 continues on its conversions. If those are lost too, and the URL has another signature, nothing relates a file to the
job's positions; the job then finishes only if no remaining unit needs that file.

**Cost:** none.

**Review** (a model's judgement, from reading `job_without_fingerprint.cc`): no fix exists that verifies the input. The job has the source's version only inside a hash, and no hash
of its contents. With `--job-id`, the files could be paired with the lost conversions by order and checked by row count. That would be a feature that trusts the user: another day's
files with equal row counts would pass. Restoring the modification times, or `cancel` and a new job, gives a right model.
