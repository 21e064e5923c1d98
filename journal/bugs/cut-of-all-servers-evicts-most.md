# An outage of all links between workers and servers evicts healthy servers

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent review of the fixes for 0.6.0
- **Test:** `tests/unit/coordinator/reachability_policy_test.cc::AnOutageOfAllLinksEvictsNoServer`

No worker reached any of six servers for 6 s. In one run four servers were evicted during the outage, which put every replica in one zone. In two others one was evicted 1.3 s after its end.
Before [partitions were decided from the reports](../network-partitions.md), none was.

While no worker can commit, any candidate has a gain. A worker's connections fail and recover seconds apart, so for a while its report resembles a partition, and 1 s of it was enough.

If most workers have reached no server within the last 4 s, an eviction now waits 4 s longer. With real processes, 12 such outages then evicted no server.
Suspending the evictions instead would let isolated workers block them for good.

**Cost:** a partition that begins within 4 s of such an outage, or during it, is decided 4 s later. A server without replicas is not probed, so an outage is not recognized while there is one.
