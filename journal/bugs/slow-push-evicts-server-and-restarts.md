# A large push over a slow uplink evicts a healthy server, and is repeated

- **Status:** open
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the fixes to scheduling
- **Test:** `tests/cluster/servers/test_server_changes.py::test_large_push_completes_over_a_slow_uplink`
- **Known issue:** A push that takes over about 20 s on a worker's uplink can evict a healthy server, and be repeated for minutes.

The only worker pushed 8 MB to two replicas over 6 Mbit/s, which needs 22 s. It had not returned after 130 s in 5 of 5 runs, and a healthy server was evicted after about 36 s.
At 10 Mbit/s it passes. 0.3.0 fails too. It remains of [the slow pull](slow-pull-never-completes.md).

By reading, each change of the shard map stages the whole push again, behind the copies that are still queued. The eviction's cause is not established. No fix was
tried: it was found too late for one to be tested. The test, which needs `SPOTPS_LONG_TESTS=1`, shows the missing commit but not the eviction.

**Cost:** none.
