# Workers of another user exit on a job with thousands of signed URLs

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_long_list_of_signed_urls_is_encrypted_and_obeys_the_umask`

With 2,500 signed URLs and a shared local `--output`, every worker that ran as another user than the submitter exited with
"Permission denied". The fix of `train-tls-exposes-url-secrets.md` had given the file list the mode 0600. No release has this bug.

The file now obeys the umask and is encrypted, in a bucket too. Its key is in the job's specification, which reaches exactly the
processes that receive the URLs of a shorter list. An earlier release's plain file still opens.

**Cost:** none.
