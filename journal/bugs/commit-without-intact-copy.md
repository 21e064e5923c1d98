# Pushes are committed while a shard has no intact copy, and are then missing from its disks

- **Status:** open
- **Severity:** 1
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/cluster/test_server_changes.py::test_job_continues_when_servers_return_from_empty_disks_to_their_own`
- **Known issue:** If both servers of a shard start on empty directories while workers run, and then both on their own disks, the job never continues.

Three servers were restarted on empty directories, as if their volumes were not mounted yet. `status` advised to start them
on their latest disks. After that the job stood still, with the same advice, in 3 of 3 runs. Restarted directly on their
disks, the servers finished the job with the exact model in 2 of 2.

The job does not wait while a shard has no intact copy. Stalled replicas acknowledge stages, and `CommitService` checks only
the map's version, so the 3 pushes in flight were committed with their slices in the interim directories alone. On
their own disks both replicas lack those slices, and neither has a source. The cause is from reading the code.

**Cost:** none, as nothing has changed.
