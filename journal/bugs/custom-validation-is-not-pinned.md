# A custom job's `--validation` is not copied

- **Status:** open
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the [review of the job record](../review-of-jobs-0.5.0.md)
- **Test:** `tests/cluster/jobs/test_pinned_validation.py::test_custom_job_resumes_after_its_validation_has_changed` (expected to fail)
- **Known issue:** A custom job pauses if a file of `--validation` changes or is deleted before its workers have scored it. Restore the file, or cancel the job.

The job records these files' versions as it does those of `--data`, so it never scores other rows. But no option replaces them, because the planning
has fixed the validation clocks. Release 0.4.0 behaves alike.

The workers score the rows, and need not be able to read `--output`. A copy there would break a job whose input is in a bucket and whose output is
on the submitter's disk. A fix needs storage that every worker can read.
