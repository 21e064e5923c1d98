# `drain-server` never returns for an unconverted job of 0.1.0 or 0.2.0

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_upgrade.py::test_workers_wait_until_submit_converts_the_job`

Servers host no such job until `submit` has converted it, but the coordinator accepted a drain, which then waited without a reason.

**Fix:** the drain is refused, with the step that is missing. **Cost:** none.
