# A resume adopts a seekable copy that has the rows of another file

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** [the second independent check of 0.5.0](../second-independent-check-of-0.5.0.md)
- **Test:** `tests/cluster/input/test_seekable_copies.py::test_resume_replaces_a_copy_that_has_the_rows_of_another_file`, `test_resume_refuses_a_renamed_copy_of_an_earlier_version`, `test_new_job_refuses_a_renamed_copy_of_an_earlier_version`

One copy in `converted-input/` was overwritten with another. The workers saw its new version and streamed the file. A resume then recorded the new version,
because it accepted any complete binary file of that name. The job exited with 0, and its model lacked 10,816 of 183,000 rows. No release has this bug.

**Fix:** the location in the copy's footer must be that of the file. Otherwise the file is converted again.

The footer lacks the file's version, so a resume still accepted a copy of an earlier version under the current copy's name. It now converts the file again
unless the copy has the size, row count and version that the job has recorded. If that conversion fails, the size and row count suffice, because a
copy that was only moved may be all that still has the rows.

**Cost:** a copy whose modification time or ETag has changed is converted again.

A job that had recorded no copy still trusted the name. The footer now has the name with which the copy was written, which is a hash of all that
determines its rows, and `find_seekable_copy` compares it. A copy of 0.5.0 has no name, so only a job that has recorded a copy uses it.
