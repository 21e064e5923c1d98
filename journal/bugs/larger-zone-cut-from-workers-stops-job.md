# The job stopped if no worker reached the larger of two zones

- **Status:** fixed
- **Severity:** 1
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/simulation/degraded_machine_test.cc::TheLargerZoneIsEvictedIfNoWorkerReachesIt`

The four of seven servers in one zone were cut off from all workers, but not from the coordinators. Nothing committed for the 20 s of the cut, and all servers stayed `live`.

Two medians hid a fault of most machines: a worker blamed only waits beyond the median machine's, and the coordinator counted only scores beyond twice the median.
[Partitions are now decided from who reaches whom](../network-partitions.md). With real processes, commits resumed after 3.6 s at the full 60 units/s, and every shard was in both zones again within 6 s of the cut's end.

That zone also had two of the three coordinators. When the active one resigned, either standby could take over, and in one run the two unreachable ones took turns for the whole cut of 14 s.
The leader's ping replies now have the other standby's counts of redirected peers, and after a resignation the standby with fewer waits 1 s (`TheOnlyCoordinatorThatWorkersReachTakesOver`).

The first reproduction compared that rate with the rate after cutting off the other zone, at the moment at which the first cut ended. That comparison cannot run any more, because the other zone
then has every replica. With 22 s between the two cuts, the loss of the other zone left 30 units/s.

**Cost:** with two zones, all replicas are in one until the cut ends, and `status` counts every shard as under-replicated.
