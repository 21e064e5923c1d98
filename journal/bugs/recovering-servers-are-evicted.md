# Servers were evicted while they replayed their WALs, and their successors for being unable to copy

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/simulation/degraded_machine_test.cc::PowerLossTest.ServersThatRecoverOneAfterTheOtherAreNotEvicted`, `tests/unit/coordinator/share_controller_test.cc::ShareControllerTest.NoneIsEvictedWhileAShardHasNoSyncedReplica`

After a power loss of 24 machines, six healthy servers were evicted as they recovered. Workers repeat a refused pull, and so blamed the servers that they asked.
A server that had to copy a replica reported that it found no source, and that report was still its latest when the source became synced.

No server is scored while a shard has no synced replica on a live server. A server reports its recovery, and the waits for it count against nobody.
A report of a missing source is used only once the shard has had a synced replica for 1 s. Nine servers with replays of 6 to 10 s and one empty disk then recover without an eviction.

**Cost:** a slow server is not evicted during its own recovery, unless a WAL write takes 4 s or it has [new replicas](recovery-excuses-slow-server.md).
