# `assign(if_absent=True)` loses its row if the key has occurred but is not admitted

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/clients/test_client_contracts.py::test_assign_if_absent_initializes_a_key_that_is_not_admitted`

After one update of a key in a table with `admission_count=5`, a saved assignment of 7 left 0, and admitted the key. The server
took the row that holds only the key's count for an existing row. A row that is not admitted now counts as absent, as it does in
the export and in validation.

**Cost:** none.
