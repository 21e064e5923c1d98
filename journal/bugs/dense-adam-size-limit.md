# `Dense` with `adam` refuses 13M parameters, where the manual allows about 15M

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/clients/test_dense_state.py::test_first_push_of_a_large_adam_module_fits_the_request_limit`

The first push exceeded 240 MiB, because it sent whole stored rows, most of which were zeros: 20 bytes for each parameter with its
gradient. `Operation::kAssignIfAbsent` now accepts rows that end anywhere in their state, and `Dense` sends 8 bytes for each
parameter with any optimizer.

**Cost:** the protocol and the write-ahead log accept the shorter rows.
