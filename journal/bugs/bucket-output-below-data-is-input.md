# An `s3://` output below `--data` is read as input

- **Status:** open
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the job fixes
- **Test:** `tests/cluster/test_command_identity.py::test_files_of_a_bucket_output_below_the_data_are_no_input`
- **Known issue:** With an `s3://` output below `--data`, the retry of a rejected job exits with 1.

`kOutputFilePatterns` lacks `model/rejected-ID.json`, `report-ID.json` and `commits-ID.tsv`, and the listing of `--validation` is not
filtered. Release 0.3.0 fails too.

No fix has been tried.
