# After a restore of etcd, a server that kept running answers pulls with discarded updates

- **Status:** open
- **Severity:** 2
- **Area:** Commit log
- **Found by:** the author of the rollback tests
- **Test:** `tests/simulation/store_rollback_test.cc::RunningServerThatReachesNoCoordinatorAnswersNoPull`
- **Known issue:** A server that keeps running through a restore of etcd, and reaches no coordinator, answers pulls with discarded updates until it is replaced.

Reproduced in the simulation, not on real processes. One server keeps running through a restore, and reaches no
coordinator. New workers pull from it until it is replaced, and it sends 6 replies from the discarded log. A pull names only a minimum log index, which the longer, discarded log satisfies.

No fix was tried. Each grant and pull would have to carry the log's hash at that index, for the server to compare with
its own. The manual requires that every process is stopped before a restore.

**Cost:** none.
