# A job waits for a lost server although the server that its replicas came from still stores them

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the simulation, and the tester of the core
- **Test:** `tests/unit/coordinator/placement_test.cc::ALostReplicaReturnsToItsRetiredHolderIfNoServerHasRoom`, `ServersThatHeldAllReplicasTakeThemBackFromALostNewServer`, `tests/cluster/workers/test_simulation_seeds.py::test_simulated_jobs_finish_and_regain_their_replicas`

At c0ee4e6, the seeds 30528, 39894, 55439 and 66895 timed out waiting for the seal, and 6941, 14116 and 98305 never regained their redundancy.
Their "P5: the replicas differ" only followed from the timeout, after which the simulation exports nothing.

In all seven, a replica had moved to a server that was lost for good before it had synced, and disks were nearly full. The previous holder keeps
its rows until that sync, but placement required room there for a second copy. It found none, and waited. The simulation first showed this
once it renamed servers, because any other lost server returns. On real processes, one of three servers with 3 GiB restarted, and another
was lost during the re-replication of 1.8 GiB; nothing committed after that.

**Fix:** a retired holder of a shard needs no room to take it back, as was already the rule for a stalled replica. A server with room is still
preferred. The simulation is unchanged.

**Cost:** a retired holder that has returned with a smaller, empty disk can get a replica that does not fit. The job then pauses instead of waiting.
