# A rewritten file with the same size and time is given the published model

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_other_bytes_with_the_same_size_and_time_have_not_been_published`

An archive with fixed times replaced a file of fixed-width rows. With a reused `--output` the command said "already published" and exited
with 0, as in release 0.3.0. The job had a hash of each local file, but the model recorded only sizes and times.
[URLs without a version](unversioned-url-exits-0.md) had the same mistake.

**Fix:** the model records a hash of the job's hashes, which a repetition computes again. A model of an earlier release has none, and is compared
on what it recorded.

**Cost:** repeating a published command reads its local input once, and so does the resume of an earlier release's job. A key in `job_settings`.
