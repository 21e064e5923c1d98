# An endless loop before the first commit never pauses the job

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** a reading of the journal (K31)
- **Test:** `tests/unit/scheduler/failure_policy_test.cc`: `EndlessLoopBeforeTheFirstCommitPausesTheJob`

Compute time counted only once a unit's usual time was known. It now pauses the job after five outage timeouts in
any case, as the manual says.

**Cost:** a job whose first units all compute for over 10 minutes needs a larger `--outage-timeout-ms`.
