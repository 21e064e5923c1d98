# A job of 0.1.0 cannot be finished if its input has lost or gained a file

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the upgrades
- **Test:** `tests/cluster/jobs/test_upgraded_commands.py::test_sealed_job_finishes_without_its_input`, `test_submit_names_a_new_file_that_may_be_a_later_night`, `test_submit_with_the_job_id_ignores_a_new_file`

Such a job was recognized only by a listing with exactly its files. Release 0.1.0 did not record `--output`, so the job's own command cannot be told from
the next night's on a growing directory, which must not get this model. The output directory's age was considered as evidence, but a scheduler may create it early.

**Fix:** `--data` must select the job's paths, whether or not they exist. `train` ignores new files. `submit` names one and exits with 6; with
[`--job-id`](../job-record.md) it finishes the job without listing the input.

**Cost:** none.
