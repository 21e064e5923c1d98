# If a subnet of workers loses its large packets, backups try one idle worker of it every 2 s

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/unit/scheduler/shared_faults_test.cc`: `BackupsFindTheFewWorkersWhoseLargePacketsArrive`, `GrantsPreferWorkersThatHaveCommittedSinceOthersWereCutOff`

Forty of 45 workers, most of them idle, lost their packets of over 1,500 bytes. Nothing committed for the 40 s of the test.

**Cause:** an idle worker's probe of the servers is an empty pull, which passes. While nothing commits, the whole job got one backup every 2 s, on the worker that had been idle longest.
The simulation showed a second cause with prepared input: workers that had been offered nothing left the read queue until their own check, so the search for an idle worker could miss all of them at every tick.

**Fix:** if the blocked worker reports an unresponsive server while idle workers report none, a run's backups grow eightfold every 2 s. A backup goes to the idle worker that committed last,
and so do new units without input, once a worker has been found cut off. Deferred workers return to their queues at the start of a tick. The script's longest time without a commit is 4.4 s.

**Rejected:** multiplying the backups of every blocked attempt. A long push that makes progress would share the servers with up to 512 copies of itself. A link that is slow, but not silent, therefore still gets one backup at a time until an attempt commits.

**Cost:** an outage of the servers can start 8 more backups before the idle workers' probes have failed.

**Not changed:** a faulty worker that already holds prepared runs is found only by its first attempt, so such a job takes about 2.5 s for every few of them.
