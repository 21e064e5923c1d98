# No snapshot is written while the submitter cannot reach one server

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/jobs/test_control_faults.py::test_snapshots_avoid_a_server_that_only_the_submitter_cannot_reach`

Each try chose the same scanning servers, by the coordinator's view alone.

**Fix:** after a failure, and until all servers answer, the submitter probes them before each snapshot, and prefers the replicas of those that answer.
**Cost:** the first snapshot still fails after 10 s, and later ones wait for the probe's timeout.
