# An `s3://` output below `--data` is read as input

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the job fixes
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_files_of_a_bucket_output_below_the_data_are_no_input`

The retry of a rejected job exited with 1, as in release 0.3.0. `kOutputFilePatterns` lacked `model/rejected-ID.json`, `report-ID.json`
and `commits-ID.tsv`. The listings of `--validation` were not filtered at all, so even the first `train` with a local output below it
failed (`test_files_of_an_output_below_the_validation_are_no_input`).

The three names are added, and every listing of `--validation` has the filter of `--data`. An ID must have 15 digits, so that a user's
`commits-20270109.tsv` remains input. One job ID in 180,000 is shorter, and its files are still listed.

**Cost:** none.
