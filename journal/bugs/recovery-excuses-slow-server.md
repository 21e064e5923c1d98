# A replaced server on a slow disk got new replicas, and held the job until its replay ended

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** [an independent review](../review-of-evictions-0.6.0.md), before the release of 0.6.0
- **Test:** `tests/simulation/degraded_machine_test.cc::LoadedClusterTest.ALongRecoveryDoesNotExcuseASlowServerWithNewReplicas`

One of six servers restarted on a disk of 0.1 MiB/s. It was given replicas during its replay, and [waits for a recovering server counted against nobody](recovering-servers-are-evicted.md).
It was evicted after 22 to 25 s instead of 4 to 6 s, and units took up to 9 s. A slow link was excused likewise.

A recovery now excuses only a server with a whole share and no synced replica, as after a power loss. The eviction comes after 3.4 s.
The condition on synced replicas alone was not enough: pushes also wait for a replica that is being copied.

**Cost:** a server whose share was reduced before a power loss is not excused, once every shard has a synced replica.
