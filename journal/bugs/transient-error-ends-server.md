# A transient error in background work ended a server

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent review of 0.5.0
- **Test:** `tests/cluster/servers/test_server_storage.py::test_servers_outlast_a_lack_of_file_descriptors`

One second without a free file descriptor ended both servers of a job with "cannot list ...: Too many open files". Every error of background work stopped the node, even that of a measurement.

A server's file operations now wait up to 30 s for a descriptor; meanwhile the coordinator sees a slow disk. Measurements of the disk, the recycling and deletion of files, the replay's markers and the name's record
are repeated after an I/O error, with a warning (`ServerNodeTest.FailedRecyclingOfASegmentIsRepeated`). A missing job directory still stops the server, which would otherwise acknowledge writes to deleted files.

**Cost:** a server with a failed disk exits at its next write, not at its next measurement. SIGTERM can take up to 30 s while no descriptor is free.
