# Equally slow servers are evicted in turn, and the copies stop the job

- **Status:** open
- **Severity:** 1
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/open_bugs/fleet/equally-slow-servers-are-evicted/repro.py` (expected to fail)

With equally slow disks on 24 server machines, 20 evictions cut the rate from 440 to 29 units/s. The policy blames whichever server the job waits for, which is the one that writes a checkpoint,
and never checks that an eviction has helped. No fix has been tried: it needs a new policy, for which [the entry on partitions](../network-partitions.md) has notes.
