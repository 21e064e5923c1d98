# The export waited forever for a server whose writes hung

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the servers
- **Test:** `tests/cluster/servers/test_server_drain.py::test_export_copies_the_shards_of_a_server_whose_writes_hang`

With `fdatasync` blocked in one server of a sealed job, `submit` waited without a message. The server answered "not
ended" whether or not its uploads advanced.

A server now ends its uploads when none of them has written a chunk for 20 s. The submitter then copies those shards
from the server's memory, as it does for a server that cannot write `--output`. That covers a hung mount of the output
too. Snapshots and lookups use no disk, and have timeouts.

**Cost:** if a server's output takes over 20 s for one write or sync, its shards pass through the submitter.
