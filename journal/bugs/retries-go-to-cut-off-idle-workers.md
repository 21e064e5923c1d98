# Workers that cannot reach the servers take a unit from each other, and the job stands still for up to 30 s

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc`: `RetriesAvoidIdleWorkersThatCannotReachTheServers`

An idle worker contacts no server, so 30 of 40 that had lost their route looked healthy, and each was found out
only by wasting an attempt.

When a worker with an attempt reports an unresponsive server, the coordinator now has the idle workers probe the
servers, at most every 5 s. One that reports a server gets no retry, and new work last. That alone still left
stalls of 12.6 s in the simulation, because the first backups were granted before the probes had failed, and a
backup's deadline is doubled. A backup on such a worker is now replaced as soon as a first attempt would be. The
original script's wait is 6.9 s.

Not changed: another fault that idle workers share, such as a hang at their first unit, still costs an attempt of
each, unless one of them has committed nothing.

**Cost:** one more field in a worker's update, and one request from each idle worker to each server for every 5 s
of such a fault.
