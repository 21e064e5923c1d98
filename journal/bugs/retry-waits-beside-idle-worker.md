# A killed worker's unit waits for a busy worker although a healthy one is idle

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the fixes to clients and reassignment
- **Test:** `tests/cluster/workers/test_retry_placement.py::test_restarted_worker_gets_the_unit_of_its_killed_predecessor`, `tests/unit/scheduler/faulty_workers_test.cc`: `RetryGoesToAnIdleNewWorkerWhileProvenOnesAreBusy`

A regression from the fix of [crashing-workers-pause-job](crashing-workers-pause-job.md). Both cases have units of 20 s.

1. One of two workers is killed in its first unit, and restarted at once. The unit ran again after 20.0 s; with 0.3.0 after 0.5 s,
   and with a kill after the first commit after 1.3 s. One such departure gives the name `WorkerFailures`, which the next worker of
   the host inherits. It is then not preferred, and `accepts_units` keeps the retry for a preferred worker, however long that is busy.
   In the test, the restarted worker's first grant is a backup of the busy worker's unit, while the lost one still has no owner.
2. A unit's worker is killed, and then the new worker that took the retry. The unit ran again after 19.1 s, beside two idle new
   workers; with 0.3.0 at once. `needs_proven_worker` keeps it for a worker that has committed.

A retry that has waited 2 s while all its preferred workers are busy now goes to an idle new worker, unless that is
excluded. Such a worker's crash still counts against no unit.
A backup that only probes a delay waits for such a retry.

**Cost:** up to 2 s for such a retry, where 0.3.0 granted it at once.
