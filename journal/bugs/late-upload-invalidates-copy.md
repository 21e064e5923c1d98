# With SSE-KMS, a late duplicate of an upload makes the copy of `--validation` unusable

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/jobs/test_pinned_validation.py::test_copy_stays_usable_after_a_late_duplicate_of_its_upload`

A custom job recorded the ETag of each copy. A repeated request that arrived late gave the same bytes another, and without the original the job paused.

**Fix:** a copy of up to 16 MiB, which takes one request, is recorded with the hashes of its bytes instead. The duplicate of a multipart upload's request has no effect.
A conditional write was not built: it needs a probe of the store for each file.

**Cost:** a reader downloads whole segments of 1 MiB. A resume records the present ETag, as before.
