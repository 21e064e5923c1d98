# After the loss of `--output`, a job on thousands of signed URLs refuses new signatures

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_lost_list_of_urls_is_made_again_with_new_signatures`

The resume exited with 6, because it compared the new file list with a fingerprint that includes each URL's signature.

A job now also stores a hash of its files without their signatures. An earlier release's job lacks it, and needs its own signatures.

**Cost:** none.
