# A queued command trains on the listing of `--data` from before its wait

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/jobs/test_queue.py::test_command_that_loses_the_cluster_lists_its_input_again`

Another command took the cluster during the planning. `--data` gained a file during the wait, and the queued command exited with 0 without its rows.

**Cause:** The listings were cached for the life of the process.

**Fix:** Each planning, and each comparison with an unfinished job, starts with an empty cache.

**Cost:** One more listing after a wait.
