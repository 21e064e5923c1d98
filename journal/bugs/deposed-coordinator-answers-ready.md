# A deposed coordinator answers `status`, so `ready` exits with 0 for a dead server

- **Status:** fixed
- **Severity:** 2
- **Area:** Commit log
- **Found by:** the tester of the core
- **Test:** `tests/cluster/coordinators/test_coordinator_health.py::test_deposed_coordinator_sends_no_status_after_a_pause`

A paused coordinator continued after a takeover, and answered from its old state. A status was the only reply without a
proof of leadership.

A coordinator that has been paused for 300 ms since its last write now answers after the next one, or once it reports
that etcd confirms none. `ready --server` always asks for that proof, which covers a coordinator
that is cut off.

**Cost:** `ready --server` fails while etcd has no quorum. Protocol: one field of the status request.
