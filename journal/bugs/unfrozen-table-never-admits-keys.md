# A table that is unfrozen within the first epoch never admits most of its rare keys

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the client fixes
- **Test:** `tests/cluster/models/test_small_jobs.py::test_custom_job_admits_keys_of_a_table_that_is_unfrozen_in_the_first_epoch`

A regression from 444c4dfe, which counted a custom job's key only in the first epoch that updated it. A worker that skipped a table
for 10% of the clocks exported 243 of 1,000 keys that occur often enough. Missing keys are worse than
[additional ones](admission-counts-every-epoch.md), so that change is undone, with the test of its mechanism.

**Cost:** none; the earlier bug has another fix.
