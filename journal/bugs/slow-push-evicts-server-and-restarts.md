# A large push over a slow uplink evicts a healthy server, and is repeated

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the fixes to scheduling
- **Test:** `tests/cluster/servers/test_server_changes.py::test_large_push_completes_over_a_slow_uplink`

The only worker pushed 8 MB to two replicas over 6 Mbit/s, which needs 22 s. It had not returned after 130 s in 5 of 5 runs, and a healthy server was evicted after about 36 s.
At 10 Mbit/s it passes. 0.3.0 fails too. It remains of [the slow pull](slow-pull-never-completes.md).

There were three causes:

- A server closes a connection whose first frame takes over 10 s, and this worker's first frame was its stage. A probe now precedes a large one.
- The worker repeated a stage, and replaced its connection, after 4 s without a reply. It now does neither while the stage advances. A proxy hides that, so a stage also gets the time that it needs at 100 kB/s, up to 60 s.
- By reading, the server that finished last was charged for the time without commits. It is not while [its bytes progress](../server-scores.md).

The test, which needs `SPOTPS_LONG_TESTS=1`, now commits after 23 s. A change of the shard map still stages the whole push again.

**Cost:** a large stage that a live server has dropped is repeated after up to 60 s, instead of 4 s or more.
