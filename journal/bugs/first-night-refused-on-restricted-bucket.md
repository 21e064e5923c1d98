# The first night is refused in a bucket whose listing is restricted to a prefix

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_publication.py::test_first_night_in_a_bucket_that_denies_absent_keys`

The pattern was first read as a key, and its 403 was returned although the listing was empty. A listing of the key now decides
whether a 403 means an absent object, for every read. `test_documented_s3_responses` expected the 403 for an absent key in such a
bucket; it now expects "no file matches", and has a new case that expects the 403 if the listing is denied too.

**Cost:** none.
