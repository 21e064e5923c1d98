# After a mass revocation, `health` is `waiting` while the job commits at its full rate

- **Status:** fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/unit/scheduler/shared_faults_test.cc`: `JobThatCommitsAfterAMassRevocationIsNotWaiting`, `WorkersThatReconnectLeaveNoSuspect`

After 22 of 24 workers ended at once, `status` said for 36 s that the job was retrying a unit "which has lost its worker 3 times", or even "0 times".

**Cause:** lost units went to workers that were dead too, and so became suspects. Any suspect was the job's wait reason, before recent commits were considered.
A worker that reconnected withdrew its loss from only one of two counts.

**Fix:** retries are a wait reason only while nothing commits, and a withdrawn loss leaves both counts. The script finds `waiting` in 0 of 12 intervals, instead of 12.

**Cost:** `status` names a failing unit only once commits have stopped for 2 s and three typical attempts.
