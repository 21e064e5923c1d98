# A new server at a running server's former address never joined

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the operations
- **Test:** `tests/cluster/servers/test_server_identity.py::test_new_server_at_the_first_address_of_another_takes_another_name`, `tests/cluster/servers/test_default_server_names.py::test_new_server_joins_at_the_former_address_of_another`

Caused by [the recorded names](new-name-deletes-shards.md), and never released. Without `--name`, a server that had
moved and a new server at its first address had the same name, and the second one waited without a message.

The coordinator now refuses such a server if it has no job files, and it appends a suffix to its name. The first fix
did so only during a job, and `status` listed one of two idle namesakes; between jobs the later one is now refused after 5 s. Any other
conflict of names is logged by the coordinator.

**Cost:** one field in `ServerHello`.
