# A worker that cannot reach the servers never exits after SIGTERM or a spot notice

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the deployment
- **Test:** `tests/unit/client/request_limit_test.cc: RequestLimitTest.ATimedDrainEndsWhenServersDoNotAnswer`

Workers that were cut off from the servers still ran 90 s after the warning. A drain ended only when its attempts had, and its
only timeout was for a silent coordinator.

After SIGTERM, a notice or `drain`, the session now ends once one pull or push has waited for 20 s, and releases its units.
Computing time does not count, so a long unit is still committed (`ATimedDrainWaitsForALongComputation`). `finish` and `close`
alone still wait for their pushes without a limit, as they promise.

**Cost:** a push that needs over 20 s during a drain is given up, and its unit runs elsewhere.
