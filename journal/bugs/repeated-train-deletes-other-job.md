# Repeating a published `train` deletes another job in the same `--work-directory`

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_publication.py::test_repeated_train_keeps_another_job_in_its_work_directory`

A command that found its model published took `cluster/` for its own leftover, and deleted the next night's unfinished job. It now
deletes the directory only if `job.pb` has the model's job ID. The other deletions, at the end of `train` and `submit`, follow the
command's own job.

**Cost:** none.
