# A simulated replica requests two missing slices for ever

- **Status:** open
- **Severity:** 2
- **Area:** Servers
- **Found by:** `simulate`, in one of 100,000 seeds
- **Test:** `tests/cluster/workers/test_simulation_seeds.py::test_replica_does_not_wait_for_slices_for_ever` (expected to fail)
- **Known issue:** In 1 of 100,000 simulated runs, a replica keeps requesting two slices from its partner, and redundancy is not restored. This has only been simulated.

The run reports no wrong value. The cause has not been traced, nor whether it came with the replay's discarding of slices in [stale-wal-blocks-returning-server](stale-wal-blocks-returning-server.md).
