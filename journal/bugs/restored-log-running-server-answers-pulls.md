# After a restore of etcd, a server that kept running answers pulls with discarded updates

- **Status:** fixed
- **Severity:** 2
- **Area:** Commit log
- **Found by:** the author of the rollback tests
- **Test:** `tests/simulation/store_rollback_test.cc::RunningServerThatReachesNoCoordinatorAnswersNoPull`

Reproduced in the simulation, not on real processes. One server kept running through a restore, and reached no
coordinator. New workers pulled from it until it was replaced, and it sent 6 replies from the discarded log. A pull named
only a minimum log index, which the longer, discarded log satisfied.

A restored log continues in a new term with a random nonce. Each pull now names the nonce of the worker's term, and a server
whose log has not been in that term answers `NOT_READY`, so the worker asks the other replica. A server remembers the earlier
terms of its job, so an ordinary failover refuses no worker that is still in the previous term.

The test counted every reply. It now requires no reply with values, and at least one `NOT_READY`.

**Cost:** 9 bytes and one hash lookup for each pull request, on the path of `benchmarks/main_job`. After a failover, a server
serves the new term's pulls only once it has reached the new coordinator.
