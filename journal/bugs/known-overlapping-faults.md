# No reassignment while two coordinators are down

- **Status:** partly fixed; the rest is a [stated limit](../../docs/guarantees.md#limits)
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/cluster/input/test_reassignment.py::test_worker_lost_with_the_quorum_is_replaced_in_time_and_counted`, `tests/unit/scheduler/scheduler_checkpoint_test.cc::ReassignmentTimeIncludesACoordinatorOutage`
- **Known issue:** Nothing is reassigned while two coordinators are down. After that, the cluster waits for all three or for `spotps recover`.

Every grant needs an active coordinator, which needs etcd's quorum; without that, nothing could commit exactly
once. So the original script, which measures from the fault, cannot pass. The test measures 10 s from the restart
of the two coordinators.

The next coordinator never knew the lost worker, and did not count it. Each counters record now has a
`SchedulerCheckpoint` with the number of workers. Those that have not rejoined 10 s after a failover are added to
`revocation_count`, and to `reassignment_count` up to the number that were busy. `scheduler_checkpoint_test.cc` covers
two failovers in a row. 
Coordinators share no clock, so each worker's hello says how long it has been without one. If a busy worker is missing,
`max_reassignment_seconds` lasts from the latest such contact until the oldest unit is granted again. That unit stands
for the lost one, because the log has no leases. If no worker survives the outage, its length is unknown and is omitted.

**Cost:** an added field in the log and its snapshots, of a few bytes each second. Earlier logs lack it.

**Independent review:** no fix exists. A commit without a quorum could be lost or made twice, which P2 and P3 forbid. This is a stated limit of P4.
