# `--restore` cancels a job whose snapshots exceed the specification's limit

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_replaced_job.py::test_job_with_the_largest_specification_is_restored`

`--restore` exited with 1, and a job with 25 committed units was cancelled. Every later command exited with 1 too.

**Cause:** Those of [large-specification-cannot-be-restored](large-specification-cannot-be-restored.md) and
[refused-restore-cancels-job](refused-restore-cancels-job.md).

**Fix:** Those two fixes. The job is restored and published.

**Cost:** None beyond theirs.
