# The last servers to finish their periodic checkpoints were evicted

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the developer of the servers, in the scenario of [large-fleet-failover](large-fleet-failover.md)
- **Test:** `tests/simulation/degraded_machine_test.cc::LargeCheckpointTest.EvictsNoServerOfSimilarDisks`, `tests/unit/coordinator/share_controller_test.cc::ShareControllerTest.AHungDiskIsEvictedWithinFiveSecondsAfterAnyCommonStall`

All servers start their checkpoints 60 s into a job. On saturated disks that stalls their WALs for seconds, and `ShareController`
charged the job's lost time to those that most workers still waited for. Copying their replicas then stalled the others.

In a simulation of six servers whose disks are equal, or differ by 5% from one to the next, 6 of 12 runs with stalls of 8 s or more
evicted 1 to 9 servers, each for the first time during the first checkpoints. No run had a failover. The 28 runs with stalls of up to about 5 s evicted none.

A stalled disk is now compared with those of the other machines:

| Most machines' WAL writes | Lost time that the server is charged with |
|---|---|
| are overdue too, and at most 1 s younger | None |
| have stalled for at least half as long, until at most 10 s ago | A fifth, so that it is evicted after 5 s |
| Otherwise | All, as before |

A server that checkpoints alone, as after its restart, is still evicted if that stops the job for 1 s.

**Cost:** a disk that hangs within 10 s of a stall of most disks is evicted up to 4 s later. After a common stall of 0.5 s, the delay is 0.5 s.
