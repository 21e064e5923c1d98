# With SSE-KMS, a sealed job is not published after a changed input file has been restored

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/jobs/test_changed_input.py::test_job_id_exports_a_sealed_job_whose_object_has_a_new_etag`

The error advised restoring the file, but each upload has a new ETag, and `--job-id` made the same check.

**Fix:** `--job-id`, which asks for the model of the recorded input, exports a sealed job whatever its files contain now, and the errors name it. Workers read only the recorded version.
A job of 0.5.0 with a URL without a version keeps the check. **Cost:** none.
