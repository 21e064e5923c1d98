# The WAL took the export's disk space

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/servers/test_server_storage.py::test_wal_is_freed_before_an_export_that_may_need_its_space`

`train` failed with "No space left on device" after the whole training: on a disk of 2,800 MiB, checkpoints took 1,180 MiB and the WAL 828 MiB. No checkpoint started after the seal, so the WAL stayed.

If a sealed job is exported to a directory, and a server has less free space than twice the model, it now writes checkpoints and deletes its WAL before its uploads start.
They start anyway once no checkpoint has progressed for 5 s. Reserving the model's size during the training was rejected: a server does not know whether the output is on its disk,
and a model of many servers would leave it no WAL.

**Remaining:** snapshots, and shards that the submitter writes for other machines, do not wait. They have only the [space that the WAL leaves free](wal-takes-space-of-etcd.md).

**Cost:** one round of checkpoints before such an export, also to a network file system.
