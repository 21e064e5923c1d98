# `assign(if_absent=True)` loses its row if the key has occurred but is not admitted

- **Status:** open
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/test_client_contracts.py::test_assign_if_absent_initializes_a_key_that_is_not_admitted`
- **Known issue:** `assign_if_absent` loses its row if the key has been updated but has not reached the admission count.

## Findings

- **Trigger:** a table with `admission_count=5`. One unit updates a key once. A later unit gives it an initial value with `assign(..., if_absent=True)`.
- **Actual:** the push is saved, but pulls and the published model have 0 instead of 7. The key is nevertheless admitted and exported, with a value that nobody wrote.
- **Expected:** 7, as for a key that has never occurred.
- **Cause (from the behaviour):** the server takes the key's occurrence counter for an existing row, and then clears its missing count.
- **Runs:** 3 of 3; also in each of 6 random sequences that were checked against a model in Python. **Control:** no earlier update.

No fix was tried. **Cost:** none.
