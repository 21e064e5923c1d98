# A command that adds a location to `--data` is given a job of 0.1.0

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_upgraded_commands.py::test_train_refuses_an_added_location`

After an upgrade, `train --data day-1.svm day-2.svm` resumed the job of `--data day-1.svm`, and exited with 0 without the second day. The added file counted
as a new file in the job's own locations, which a resume ignores.

**Fix:** each location that has rows must select one of the job's files. That cannot be checked if a conversion is lost and its source has changed or is gone,
since 0.1.0 recorded the source's path only in the conversion.

**Cost:** a location that had only empty files, and has gained rows, must be omitted to resume such a job.
