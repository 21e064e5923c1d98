# The procedure for a restore of etcd left the cluster without servers

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/coordinators/test_coordinator_health.py::test_restore_of_an_ended_job_pauses_it_until_it_is_cancelled`

A server whose disk is newer than the restored log reports that and exits, so that it serves no discarded update. The manual ended with
"cancel it", and without a supervisor the next job then waited for servers. The packaged service and pod restart them.

The procedure now has that step, and the test follows it to the end of the next job. The code is unchanged.

**Cost:** none.
