# A sealed job kept both replicas in one zone after the other had restarted

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent test after 0.5.0
- **Test:** `tests/simulation/zones_test.cc::ASealedJobTakesBackAZoneThatHasRestarted`

The servers of one of two zones were down for 8 s while the job was sealed. 90 s after their return, all 24 shards were still under-replicated, and `spotps ready --server` failed.

Only rebalancing separates two replicas of one zone, and after the seal it ran only for a drain. A sealed job now makes the moves that separate zones, and no others. With real processes, they took 4 s.

**Cost:** those copies compete with a running export.
