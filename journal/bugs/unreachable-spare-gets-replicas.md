# In a flapping cut, replicas moved from one unreachable server to the next

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** an independent test
- **Test:** `tests/simulation/degraded_machine_test.cc::TwoZonePartitionTest.InARepeatedCutNoReplicaMovesToAnUnreachableSpareServer`

No worker reached the larger of two zones for 5 s of every 8 s. While over half of the machines were evicted, one that had looked healthy for 1 s got its whole share back, and with it a replica of every shard.
When the next cut evicted it, another took its turn.

Probing the servers without replicas, which reading had suggested, did not help: five still received replicas and were evicted. Now a probation ends early only if fewer machines remain than a shard has replicas, or if the job needs room.
No unreachable server then received a replica.

**Cost:** most servers can be on probation at once; see [the measurements](../eviction-trials.md#cost).
