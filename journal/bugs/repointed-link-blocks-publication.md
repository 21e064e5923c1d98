# Pointing a link in the input at a new file leaves the job unpublished

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the fixes to jobs, input and models
- **Test:** `tests/cluster/jobs/test_job_side_effects.py::test_link_to_new_file_does_not_block_publication`

A file's second path is not in the manifest, so it was recorded as a file without rows, which then seemed to have
changed. The listing now loses its duplicates first.

**Cost:** one more `stat` for each local file, if some listed file is not in the manifest.
