# Missing credentials give `kUnavailable` after the whole timeout, not `kPermissionDenied`

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of upgrades
- **Test:** `tests/cluster/coordinators/test_coordinator_health.py::test_peer_is_denied_at_once_if_only_one_side_has_credentials`

A TLS listener closed a plaintext connection without a reply, which the worker took for an outage.

The listener now sends the TLS alert `access_denied`, and the frame decoder reports a TLS record as `kPermissionDenied`.
The opposite case had the same mistake: a plaintext listener now answers a TLS client with that alert too.

**Cost:** none.
