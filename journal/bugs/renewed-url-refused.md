# A renewed URL is refused without an ETag, or for a compressed file of a job of 0.1.0

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_token_of_a_url_without_an_etag_can_be_renewed`, `tests/cluster/jobs/test_upgraded_commands.py::test_other_version_of_a_compressed_file_with_the_same_rows_is_accepted`, `tests/cluster/jobs/test_command_identity.py::test_expired_url_of_an_earlier_release_is_renewed` (one case is expected to fail)
- **Known issue:** An earlier release's job is refused with a renewed `?token=` if the server sends neither ETag nor `Last-Modified`, and a job of 0.1.0 with any new signature if its conversions are lost.

Both resumes exited with 6, so the job could only be discarded. Both were regressions; release 0.3.0 finishes these jobs.

- A new `?token=` was adopted only with an ETag. It is now compared on the size, on whichever version the server sends, and on
  [the contents](same-etag-other-query-exits-0.md). A size alone is not accepted.
- Release 0.1.0 recorded a converted file's source only as a hash in the conversion's name, which includes the URL's query or the file's
  time. If no name matches, the rows of the file at the same path are now compared with those of the conversion. If the
  conversion is lost too, nothing can be compared, and the command is still refused.

An earlier release's job has no hash of the contents. If its URL has expired and the server sends no version, the job has recorded only a size, which
cannot tell `?token=2` from `?day=2`. Release 0.3.0 accepts both, and so published the wrong day's model. No fix is possible: the job's day and another day of the
same size leave the same record, so any rule that accepts the renewed token accepts the other day too. The refusal publishes nothing wrong.

**Cost:** such a resume of a job of 0.1.0 converts each of these files once more.
