# A new server at a stopped server's first address takes its default name

- **Status:** open
- **Severity:** 3
- **Area:** Servers
- **Found by:** the developer who added recorded server names
- **Test:** `tests/cluster/test_server_identity.py::test_moved_server_joins_after_a_new_server_has_taken_its_default_name`
- **Known issue:** Without `--name`, a server that returns at a new address cannot join its job while a new server that joined first runs at its former address.

A server without `--name` keeps its first address as its name. If it stops during a job, and a new server starts at that
address before it returns elsewhere, the new one counts as the same server on an empty disk. The returning one cannot
join while the other runs, and the coordinator logs both addresses. No file is deleted; stopping the new server lets the
other join.

Unique default names would prevent this, but `ready --server` and `drain-server` take the address as the name, in the
Kubernetes manifests too.

**Cost:** none, as nothing has changed.
