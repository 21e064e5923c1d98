# C++ `update_pulled` refuses rows without counts if the table has admission

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/clients/test_client_contracts.py::test_update_pulled_counts_occurrences_for_admission`

A worker that follows the manual's benchmark failed in its first unit with `--admission-count 2`. Only `update` appended the
occurrence counts. Both now share that code.

**Cost:** none.
