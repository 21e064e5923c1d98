# One standby of an earlier release ends `submit` and `status`

- **Status:** fixed
- **Severity:** 3
- **Area:** Upgrades
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/jobs/test_control_faults.py::test_commands_skip_a_coordinator_of_an_earlier_release`

The operator's client took any reply of another protocol version for the outcome of its request.

**Fix:** that coordinator counts as one that refuses the connection, so the client tries the others. If all refuse, the error names an address. **Cost:** none.
