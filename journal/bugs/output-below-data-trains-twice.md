# With `--output` below `--data`, a repeated command trains every row twice

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_files_of_an_output_below_the_data_are_no_input`

A command converted its gzip input, and ended without leaving a job. Its repetition listed `out/converted-input/` as input too, and
published a model of twice the rows with exit status 0.

The command's listing now omits the files that commands write in its `--output`, unless a location names them. Other files there remain
input. Such a command therefore also recognizes its published model.

**Cost:** none.
