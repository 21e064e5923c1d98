# The export's uploads used all file descriptors, and the servers exited

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/servers/test_server_storage.py::test_export_leaves_file_descriptors_for_the_servers_own_files`

With `ulimit -n 96` and 192 shards, servers exited in the export with "Too many open files". Only the memory limited the uploads that ran at once, and [any failed file operation](transient-error-ends-server.md) ended a server.

Uploads now take at most a quarter of the descriptors that inbound connections leave. The reproducer then published 12 of 12 models.

**Cost:** a server runs at most 4 uploads at once with a limit of 96, 8 with 1,024, and 512 with 65,536.
