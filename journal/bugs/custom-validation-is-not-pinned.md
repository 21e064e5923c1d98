# A custom job's `--validation` is not copied

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the [review of the job record](../review-of-jobs-0.5.0.md)
- **Test:** `tests/cluster/jobs/test_pinned_validation.py::test_custom_job_resumes_after_its_validation_has_changed`

The job records these files' versions as it does those of `--data`, so it never scores other rows. But no option replaces them, because the planning
has fixed the validation clocks. Release 0.4.0 behaves alike.

The workers score the rows, and need not be able to read `--output`. A copy there would break a job whose input is in a bucket and whose output is
on the submitter's disk. A fix needs storage that every worker can read.

**Fix in 0.5.0:** the copy has the bytes of each file, so its rows have the same positions as the original's. A worker prefers the copy, and reads the
original if it may not read `--output`. Only such a worker still pauses the job over a changed file; it never scores other rows.
