# Servers that most workers could not reach were judged slower, and kept their replicas

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/simulation/degraded_machine_test.cc::AZoneThatOnlyItsOwnWorkersReachIsEvicted`

Early in a job, the servers of one of three zones were cut off from the other zones' workers. Only that zone's workers committed: 20 units/s, against 39 without the zone. In another run the servers were evicted after 6 s.
In the simulation, with half of the workers cut off, the job kept 51% of its rate for as long as the cut lasted.

The verdict depended on the lost fraction of the normal rate, and a small loss cost a server only a quarter of its share. No smaller share helps a worker that cannot reach the server.
[Partitions are now decided from who reaches whom](../network-partitions.md), whatever the rate. With real processes the servers were evicted after 3 s, in a young and in an old job, and the job had its full 60 units/s.

A second cause remains for servers that are only slow: no reduced share is applied while any server's score exceeds its peers'.

**Cost:** that of the probes.
