# A restore on a new cluster fails without advice once `--validation` is gone

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_unrequested_restore.py::test_deleted_validation_needs_the_option`

Each repetition exited with 1, "--validation: cannot open", although the job's copy was intact.

**Cause:** An unrequested restore is judged on the current rows, as a new job is, and nothing named the alternative.

**Fix:** The error names `--restore`, which uses the copy. Using it unasked was rejected: exit status 0 would then not mean that the command's own
`--validation` accepts the model.

**Cost:** The operator must add the option.
