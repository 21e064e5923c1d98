# After a restore of etcd, the repeated command ends the pause, and the job waits forever

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** a tester of the operations
- **Test:** `tests/cluster/coordinators/test_coordinator_health.py::test_restore_of_an_ended_job_pauses_it_until_it_is_cancelled`

The servers paused the job and exited. The repeated command resumed it, and no server was left to report the rollback
again.

A resume now pauses the job again while the server whose error is the pause's reason is still down. A failover in
between clears that error; the job then waits for its servers, and pauses when one starts.

**Cost:** none.
