# `status` reported full staging memory as a shortage of disk space

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/servers/test_replay_status.py::test_full_staging_memory_on_a_small_disk_is_no_shortage_of_disk_space`

A replaying server exceeded `--staging-budget`, and `status` asked for more disk space although most of it was free.

**Cause:** a server named disk space as scarce whenever its disk was too small for the preferred WAL, and the coordinator took that for the cause of any overload.

**Fix:** an overloaded server names the disk only if a stage waits for it, or its WAL exceeds what the disk allows. That also stops the same mistake from excusing a slow server from eviction.
