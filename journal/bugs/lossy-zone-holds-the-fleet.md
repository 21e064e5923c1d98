# With 30% loss between two zones, evictions took over 10 s and moved replicas within the lossy zone

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/unit/coordinator/share_controller_test.cc::ShareControllerWithZonesTest.LossBetweenTwoZonesEvictsTheOneWhoseHeartbeatsAreLate`

Each zone's workers waited for the other zone's servers, so the scores cancelled. The far zone's three servers were evicted after 11, 14 and 15 s, and each one's replicas went to the next.

The other servers' scores no longer excuse a server whose heartbeats alone stall repeatedly, and [a zone is evicted as a whole](../eviction-trials.md).
That alone took 6 and 15 s in two runs, each with a failover. A new coordinator took every server's first delay for a common stall, so delays now count as common only after its first commit.
In three runs the zone was then evicted after 3, 5 and 8 s, and the rate was 28 to 30 units/s, against 30 without that zone.

Two effects remain. Redundancy had not returned 12 s after the eviction, probably because the copies read from the evicted zone. In one run, a server of the other zone was later evicted because workers could not reach it.
