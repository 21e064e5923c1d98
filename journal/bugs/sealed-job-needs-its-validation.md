# A sealed job whose `--validation` is deleted exits with 1

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_pinned_validation.py::test_other_machine_finishes_the_job_without_its_validation_input`, `test_lost_copy_is_made_again_only_from_the_same_rows`, `test_init_model_is_scored_on_the_copy_with_its_dropped_features`

Only the exporting command read a built-in model's `--validation`, so every repetition exited with 1 once the files were deleted. Release 0.4.0 kept
a copy, but not in a bucket, not if it might take an eighth of the free space, and without the columns that only `--init-model` has.

**Fix:** [the rows are pinned](../job-record.md) under `--output`, also in a bucket, with a second file for dropped columns. A job whose copy cannot be
written is not submitted. If both `--output` and the files are lost, the rows exist nowhere: the command exits with 1 and names `--job-id` with
other rows or none.

**Cost:** with a bucket, one upload of the copy before the job starts.
