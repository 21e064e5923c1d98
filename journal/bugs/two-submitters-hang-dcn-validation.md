# Without workers, two submitters of one `dcn` job wait for its validation for ever

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/unit/coordinator/validation_dispatcher_test.cc` (`TasksOfTwoSubmittersAreAbandonedWithoutWorkers`, `SecondSubmitterKeepsTheResultsOfTheFirst`)

The same command ran on two machines, and the workers left at the seal. Neither submitter validated the model itself, and the job stayed sealed.

**Cause:** `ValidationDispatcher` held one task. Each submitter replaced the other's, which discarded its results and restarted the timeout for workers.

**Fix:** it holds one task for each submitter, and drops a silent submitter's when a new one arrives.

**Cost:** the workers predict the rows once for each submitter.
