# A second power loss of the cluster evicted half of the servers, without a log message

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/simulation/degraded_machine_test.cc::PowerLossTest.RepeatedPowerLossesOfTheClusterEvictNoServer`

After two power losses 8 s apart, four of nine servers were `evicted`, and one had 32 replicas instead of 12. Each restart counted as a fault unless both servers of some shard were lost,
but a new coordinator has not yet decided that when they register.

No failure counts from the time at which a shard has no synced replica on a live server until the next commit. The same run then moves no replica. Every eviction now passes through one function, which logs its reason.

**Cost:** a failure between a failover and its first commit may not count, so a crash loop can take one more round to be evicted.
