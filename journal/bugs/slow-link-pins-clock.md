# A worker on a slow link stops the whole fleet, and never gets a backup

- **Status:** fixed
- **Severity:** 1
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc`: `UnitWithManySlowPullsGetsABackupInTime`

With 100 pulls in a unit and 300 ms of latency on one worker, its units took 31 s and the fleet stood still for 20
s at a time. The scheduler judged the current wait, or the compute time without waits, and never their sum.

Workers now report the sum of an attempt's finished pulls. An attempt misses the deadline when that exceeds the
fleet's mean by 3.3 s, and by that mean. Each pull counts for at most 1 s, so an outage of the servers makes no
attempt late; longer waits had a rule already. Unless a whole attempt has committed within the overrun, the servers
may be the cause, and one backup at a time probes that. The fleet's longest sum does not extend this deadline,
because it is the slow link's own.

The original script's longest wait was 4.7 and 5.9 s in two runs. `status` shows the worker as `stalled` while it
is late. Not changed: it is not `slow` between units, and an endless loop of pulls on every worker pauses the job
only by its compute time.

**Cost:** one more field in a worker's report.
