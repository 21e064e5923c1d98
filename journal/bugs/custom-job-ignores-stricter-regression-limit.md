# A restored or resumed custom job ignores `--max-regression`

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_unrequested_restore.py::test_stricter_regression_limit_is_applied_or_refused`

A job that was submitted with `--max-regression inf` and continued with 0.1 published a model that lost 0.72 of the gain.

**Cause:** Only the planning added the clocks that score `--init-model`, and the gate skipped the comparison without them.

**Fix:** Those clocks come last, so a restore appends them. A resume cannot change the clock count: it exits with 1, and names `--restore` and
`--max-regression inf`.

**Cost:** Such a resume reads the manifest of `--init-model`. Without a snapshot, the job can be finished only without the comparison.
