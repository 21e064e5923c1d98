# After a restore of etcd from an earlier job's backup, the job waits forever instead of pausing

- **Status:** fixed
- **Severity:** 2
- **Area:** Commit log
- **Found by:** the tester of the coordinators
- **Test:** `tests/cluster/coordinators/test_coordinator_health.py::test_restore_of_an_ended_job_pauses_it_until_it_is_cancelled`

The restored log had a running job whose files the servers had deleted. A rollback was detected only from those files,
so the coordinator waited for empty replicas without a limit.

A server now keeps the IDs of ended jobs in `ended-jobs`, and reports a rollback if it is to host one of them. That also
covers a `recover` whose survivor has missed a job's end. A unit test and the simulation required an empty data directory after a job;
they now allow this one file.

**Cost:** format: one new file of at most 84 KiB on each server.
