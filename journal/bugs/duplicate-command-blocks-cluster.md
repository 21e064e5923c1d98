# A duplicate `submit` trains again, stays sealed, and blocks the following nights

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_publication.py::test_duplicate_command_trains_once`

A command looked for the model only before its planning. It now looks again once the cluster has said that its last job has ended.
If a duplicate job is submitted all the same, for example on another cluster, its command exits with 1, and the repeated command
cancels it: the command's fingerprint and all settings must equal the published model's. The slower of two submitters of one job
now exits with 0.

**Cost:** one request for each command.
