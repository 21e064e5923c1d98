# The WAL took etcd's disk space, so the cluster could not restart

- **Status:** fixed
- **Severity:** 1
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/unit/server/wal_limits_test.cc` (`LeaveSpaceForARestartOfEtcd`)

Coordinators and servers shared disks of 800 MiB, and the WAL grew until about 100 MiB were free. After a power loss etcd could not copy its directory, and no server frees anything without a coordinator.

Of the space beyond the checkpoints and a WAL of 9/8 of the rows, the WAL now leaves half free, up to 4 GiB. So `2R + 2 GiB` still gives a WAL as large as the rows,
and the documented 10 GiB of a coordinator leave over 3 GiB for its restart. The limits on rows and on the pushes in flight are unchanged, so every job that fitted still does.

**Cost:** on a disk that limits the WAL, checkpoints are up to twice as frequent, also if no coordinator shares it. A server cannot tell that.
