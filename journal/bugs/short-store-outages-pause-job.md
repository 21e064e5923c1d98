# Short outages of the store add up, and pause a job that has advanced between them

- **Status:** fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** the tester of the operator's tools
- **Test:** `tests/unit/scheduler/splits_test.cc::SuccessfulReadRestartsTheOutageTimeout`, `tests/unit/scheduler/splits_test.cc::OutageAlsoEndsForSplitsThatAreNotYetReadAgain`

With an outage timeout of 30 s, outages of 20 s and commits between them, the job paused in the third or fourth outage, as in 0.3.0.
A failed read of a later split counted against its first unit until that unit committed, so each outage continued the previous one's time.

**Failed attempt:** a unit's own successful read restarted its timeout. The tester's script still failed, because busy workers did not read the later splits between two outages.

**Fix:** once a unit whose read had failed is prepared, the outage has ended for all failed reads. The next failure of each starts its counts and its timeout again.
Malformed input, failed attempts and lost workers keep their counts.

**Cost:** a file that can never be read pauses the job later if other reads keep failing and recovering, at the latest one outage timeout after those end.
