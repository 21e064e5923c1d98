# A job of 0.1.0 with an empty input file is refused

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the upgrades
- **Test:** `tests/cluster/jobs/test_upgraded_commands.py::test_train_ignores_a_file_that_the_job_lacks`

The listing's length was compared with the manifest's, which has no empty or repeated files. The files are now compared as sets, a
file without rows is not new, and a stored file that later releases hide need only match `--data`.

**Cost:** none.
