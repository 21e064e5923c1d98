# After a mass revocation, several lost runs queue on one worker for over 10 s

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/unit/scheduler/shared_faults_test.cc::LostRunsSpreadOverTheSurvivors`

Sixteen of 24 workers with remote input and units of 2.5 s were killed. The last lost unit started after 11.6 to 13.4 s, while other workers started new ones.

**Cause:** there were three.

- Readers were ordered by their whole backlog, which an aborted run overtakes. A worker near the end of its part collected the lost runs.
- One read served adjacent lost ranges, and all units up to the last aborted run then counted as aborted.
- A worker that accepted none of the units on offer left the read queue until the next tick. The units of workers that departed within that tick went to the few that remained in it.

**Fix:** readers are ordered by their aborted runs first. An aborted run gets its own read if it would wait 0.5 s for the units before it. A departure returns the deferred workers to the queues.

The longest reassignment in the simulation, with 24 of 36 workers lost at 12 different times:

| Connections close | Before | The first two changes | All three |
|---|---|---|---|
| At once | 5.9 to 59.9 s | 5.0 to 10.0 s | 5.0 to 10.0 s |
| 20 ms apart | 10.7 to 57.2 s | 7.0 to 32.0 s | 5.0 to 10.1 s |

In the runs of 10 s, each lost worker had also been granted its next unit, so the 12 survivors had 48 units to repeat.

On real processes, the last lost unit of four waves started after 3.8 to 5.5 s, with 0 to 5 new units before it. Without the fix it was 7.8 to 9.7 s and 9 to 16 units; that run stayed under 10 s.

**Wrong guess:** that the 32 s came from units that were assigned to dead workers until they were suspects. Withdrawing the losses of unacknowledged reads changed no figure, and was not kept.

**Cost:** more reads of one split after a mass revocation.
