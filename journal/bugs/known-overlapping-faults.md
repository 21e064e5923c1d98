# No reassignment while two coordinators are down

- **Status:** open
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/cluster/test_reassignment.py::test_worker_lost_with_the_quorum_is_replaced_in_time_and_counted`
- **Known issue:** While two coordinators are down nothing is reassigned, and a worker that is lost meanwhile is not counted.

Every grant needs an active coordinator, which needs etcd's quorum; without that, nothing could commit exactly
once. The next coordinator never knew the lost worker, so `reassignment_count` and `max_reassignment_seconds` omit
it. Counting it is not yet tried.
