# A new server at a stopped server's first address takes its default name

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** the developer who added recorded server names
- **Test:** `tests/cluster/servers/test_server_identity.py::test_moved_server_joins_after_a_new_server_has_taken_its_default_name`

A server without `--name` keeps its first address as its name. If it stopped during a job, and a new server started at that
address before it returned elsewhere, the new one counted as the same server on an empty disk. The returning one could not
join while the other ran.

Unique default names would prevent this, but `ready --server` and `drain-server` take the address as the name. So the
returning server now appends a suffix to its name, once it has waited 5 s for a live namesake and no shard is
under-replicated. Until then its files may have a shard's only copy, which it can offer only under its name; the
coordinator logs both addresses, and stopping the new server lets it join.

The test ended at that log line, which a server that still waits causes too. It now requires three live servers and exact sums.

**Cost:** one field in `ServerHello`.
