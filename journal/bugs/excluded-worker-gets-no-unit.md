# An excluded worker that has recovered gets no unit until the next clock

- **Status:** fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** `BadWorkersThatJoinFirstAreExcludedUntilTheyRecover`, after [a change of its timing](../spare-worker.md)
- **Test:** `tests/unit/scheduler/failure_policy_test.cc::ExcludedWorkerRecoversInTimeAlthoughTheWindowHasOnlyRetries`

Twenty excluded workers failed every unit of the window, and a retry went only to the one healthy worker. A worker that had recovered could show it only when
a clock ended, after up to 16 s instead of its backoff of 5 s.

**Fix:** an excluded worker may take a failed unit that is at least two clocks ahead of the oldest.

**Cost:** more failed attempts on such workers, at most two in each backoff.
