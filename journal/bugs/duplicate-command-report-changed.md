# A duplicate command failed when another replaced `report.json`

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_publication.py::test_report_that_is_replaced_during_its_read_is_read_again`

Of three submitters of one command with an `s3://` output, one exited with 1 and "report.json changed during the job",
although the model was published. 0.3.0 did not read the report. Reading a whole object takes several requests, and another
submitter replaced it between two of them.

`Directory::read_file` now starts again if the file's size or version changes during the read, up to 8 times.

**Cost:** none.
