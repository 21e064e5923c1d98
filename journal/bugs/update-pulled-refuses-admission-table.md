# C++ `update_pulled` refuses rows without counts if the table has admission

- **Status:** open
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/test_client_contracts.py::test_update_pulled_counts_occurrences_for_admission`
- **Known issue:** On a table with admission, C++ `update_pulled` refuses rows that do not end with an occurrence count.

## Findings

- **Trigger:** a C++ worker that uses `update_pulled`, as the benchmark that the manual recommends does, in a job with `--admission-count 2`.
- **Actual:** `kInvalidArgument` in the first unit, so the worker exits with 1. `update` accepts the same rows, and appends the counts.
- **Cause (from reading; the control agrees):** `Unit::update_pulled` (`src/client/runtime/unit.cc`) does not use the `OccurrenceCounter`.
- **Runs:** 3 of 3. **Control:** no `--admission-count`.

No fix was tried. **Cost:** none.
