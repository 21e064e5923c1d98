# A job of 0.1.0 cannot be finished if its input has lost or gained a file

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the upgrades
- **Test:** `tests/cluster/jobs/test_upgraded_commands.py::test_sealed_job_finishes_without_its_input`, `tests/cluster/jobs/test_upgraded_commands.py::test_submit_ignores_a_new_file` (expected to fail)
- **Known issue:** `submit` resumes a job of 0.1.0 only after files that were added to `--data` are moved away.

Such a job was recognized only by a listing with exactly its files, and its conversion tuned the update rule on the input even if
no unit remained. Now `--data` must select the job's paths, whether or not they exist, and a sealed job does not depend on the
tuning. `train` ignores new files, and so does `submit` if the path of a converted file shows that `--output` is the job's.

Otherwise `submit` refuses new files, and names one. 0.1.0 did not record `--output`, so the job's own command cannot be told from
the next night's on a growing directory, which must not get this model. The output directory's age was considered as evidence, but
a scheduler may create it early. Moving the file away finishes the job (`test_submit_names_a_new_file_that_may_be_a_later_night`).

No fix is possible. For input without conversions, `submit` of 0.1.0 passes `--output` neither to the plan nor to the cluster, and writes
no file there before the export. Let `a/` and `b/` be empty directories: the cluster and the disks are then the same whether the job had
`--output a` or `--output b`. After a file is added, the command with `--output a` must get the job's model in the first case, and must not
in the second. Any rule fails one of them, and the refusal loses nothing. `test_submit_ignores_a_new_file` is expected to fail.

**Cost:** none.
