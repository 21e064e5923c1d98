# A file that changes after it has been read is no error

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_file_that_changes_after_it_was_read_is_an_error`

Versions were compared only by reads and by a resume. The resume's check now also runs during every export, and must pass before
the model is published. It covers the sources of converted files, and bypasses the read buffer. The job stays sealed, and the
message names the file. A deleted file or an expired URL is no error.

**Cost:** during the export, one read of a byte for each local file or HTTP URL, and one listing of `s3://` input. That is on the
main job's path, and was not timed. A job is not published while its input's store is unreachable.
