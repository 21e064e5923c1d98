# The copy of `--validation` is not always made again from intact files

- **Status:** open
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the [review of the job record](../review-of-jobs-0.5.0.md)
- **Test:** `tests/cluster/jobs/test_pinned_validation.py::test_copy_is_restored_from_its_intact_files` (expected to fail)
- **Known issue:** A resume exits with 1 if the copy of `--validation` is corrupt (delete the file that the error names), or if it is lost and `--validation` has gained a file (add `--job-id` and name the original files).

The job stays sealed, and no model is judged on other rows. A resume checks only that the copy exists, and the record has the hash of the rows but
not the list of their files. Release 0.4.0 exited with 0 in both cases, on whatever rows the files had then.
