# A rejected model is published if some files of `--validation` are deleted

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the fixes to jobs
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_partly_deleted_validation_rows_still_reject_the_model`, `test_validation_copy_replaces_only_deleted_files`, `test_validation_copy_is_not_compared_with_predictions_of_other_rows`

A job was sealed without its submitter, and a retention rule deleted one of two validation files. A model that the gate rejects on 1,600 rows was published
on 200, as in 0.3.0. `locate_validation_rows` read [the copy](sealed-job-needs-its-validation.md) only if a location had no file at all.

**Fix:** the copy records its files' sizes and versions. It is also read if one of them is gone and another is unchanged, whatever files are new.
If none is gone, or none is unchanged, the user has corrected or replaced the rows, and the present ones are read as before.

A command without the copy, as on another machine, has only the present rows, and judges the model on them.

**Cost:** one small file beside the copy. If the job drops a column of `--init-model`, the copy cannot score that model. After a partial deletion the
command then exits with 1, as after a complete one, until it names the remaining files or has `--max-regression inf`.
