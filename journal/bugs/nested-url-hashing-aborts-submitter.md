# Checking URLs without a version exhausts the submitter's memory

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the jobs' fixes
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_check_of_urls_without_a_version_holds_few_segments`

With 16 URLs of 64 MiB without a version and a data limit of 2 GiB, `submit` aborted before each publication. Each of the check's 16
threads started 16 threads to hash its URL, with a buffer of 4 MiB each. No release has this bug.

**Fix:** the files divide 16 additional threads by size, so at most 32 buffers exist. The check logs one line for all URLs.

The same job now publishes under that limit, with 98 MiB of RSS and 82 threads; it had needed 803 MiB and 318. The test withholds the
store's responses and counts distinct segments, since a slow request is repeated. It fails if each URL has 16 threads.

**Cost:** the check reads at most 32 segments at once.
