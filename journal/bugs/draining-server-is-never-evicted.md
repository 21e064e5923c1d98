# A draining server that hung was never evicted, and stopped the job

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent test after 0.5.0
- **Test:** `tests/simulation/degraded_machine_test.cc::ADrainingServerWithAHungDiskIsEvicted`

The disk of one of three servers hung during its drain. Nothing committed for the 46 s of the test, and the drain did not end.

An eviction required a machine beyond `--replicas`, and that count omitted draining servers even when the draining server was the one to evict. Its score then kept the drain from moving replicas.
The coordinator now decides for each server whether the others can take its replicas. With real processes, commits resumed after 1 s.

A hang of one of the other two servers stopped the job too, in the simulation. A healthy draining server now takes the replicas of a server that has stopped all commits for 1 s, as it takes those of a lost one
(`ADrainingServerTakesTheReplicasOfAServerThatStopsTheJob`).

**Cost:** in that case the drain ends only after the hung server has recovered, or another has been added.
