# A server that writes slowly delays a local export

- **Status:** open
- **Severity:** 3
- **Area:** Servers
- **Found by:** [the work on the export's tail](../start-and-end.md#the-exports-tail)
- **Test:** `tests/cluster/servers/test_slow_export.py::test_slow_server_does_not_delay_a_local_export` (long; expected to fail)
- **Known issue:** With a local `--output`, a server that writes slowly, without stalling for 20 s, delays the export and gets no backup.

`ShardExporter::run_upload` starts a backup only for S3. It assumes that a local output has one disk, which a backup would only share. That does not hold if one server has a slow link to a network file system.

In the test, one of three servers writes its shard of 22 MB at 0.7 MB/s. The export takes 32 s, and 0.1 s without that limit, in one run each. No fix has been tried.
