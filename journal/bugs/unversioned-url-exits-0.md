# New contents of a URL without a version are given the earlier model

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the fixer of the jobs, from a tester's lead
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_url_without_a_version_is_compared_by_its_contents`

A server sent neither an ETag nor `Last-Modified`, or the ETag `""`. After the file was replaced by another of the same size, the same
command exported the earlier file's sealed job, or said "already published", and exited with 0. Two absent versions compared equal.

**Fix:** the job and the model record a [hash of the contents](same-etag-other-query-exits-0.md) of such a URL, which is compared wherever
a version is.

**Cost:** the submitter downloads such a URL before the job, before the publication, and for each repetition. A key in `job_settings`.
