# The copy of `--validation` can outlive its job

- **Status:** open
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the [review of the job record](../review-of-jobs-0.5.0.md)
- **Test:** `tests/cluster/jobs/test_pinned_validation.py::test_cancellation_without_a_submitter_removes_the_copy` (expected to fail)
- **Known issue:** `converted-input/` stays under `--output` if the job is cancelled without its submitter, or the submitter is killed as the job is submitted or ends. Delete it once the job has ended.

Only the command that sees the job end removes the copy, and only that job's. With submitters killed at random, 5 of 67 outputs kept a file.
