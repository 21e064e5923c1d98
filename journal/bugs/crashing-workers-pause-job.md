# A worker that keeps crashing gets an innocent unit blamed, and the job pauses

- **Status:** fixed
- **Severity:** 1
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc`: `CrashingWorkersGetNoUnitBlamed`

Four workers that died at every unit and restarted after 3 s, beside eight healthy ones, paused the job within 33
s. A death was charged to the unit alone. The restarted worker had no record, and was the only idle one, so it got
the same unit each time.

A worker that dies with a task before its first commit now has `WorkerFailures`, which its restart inherits. So it
gets no retries, and after three crashes, with one of its units committed elsewhere, it is `excluded` and named.
Its death counts against the unit only if the fleet has no healthier worker. That rule needs no stable names. When
such a worker has lost a retry, the next goes to a worker that has committed.

The first version chose that worker from the unit's count of departures. A worker that hangs silently departs 7 s
after its backup is requested, so a poisonous unit took 21 workers where an existing test allows 20. The flag is
now also set when the backup is requested. The original script passes: the job still ran after 200 s.

**Cost:** a unit that kills its workers takes up to two more of them before the pause. On the main job's path, one
search of the workers for each departure.
