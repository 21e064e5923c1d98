# A resume adopts a seekable copy that has the rows of another file

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** [the second independent check of 0.5.0](../second-independent-check-of-0.5.0.md)
- **Test:** `tests/cluster/input/test_seekable_copies.py::test_resume_replaces_a_copy_that_has_the_rows_of_another_file`

One copy in `converted-input/` was overwritten with another. The workers saw its new version and streamed the file. A resume then recorded the new version,
because it accepted any complete binary file of that name. The job exited with 0, and its model lacked 10,816 of 183,000 rows. No release has this bug.

**Fix:** the location in the copy's footer must be that of the file. Otherwise the file is converted again.

**Limit:** the footer lacks the file's version, so a copy of an earlier version that is given the current copy's name is still accepted.
