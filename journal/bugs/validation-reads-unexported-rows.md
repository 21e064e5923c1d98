# Validation units read rows that the published model lacks

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_admission_and_expiry.py::test_validation_units_read_the_exported_model`

A job reported a validation loss of 0.009 for a model whose loss is 0.354, and passed the gate. Its validation units pulled rows
that the export then dropped as expired. Absent keys and keys that were not admitted read as their random initial values, where
the model has zeros.

Validation units now pull with `Operation::kReadExported`, which applies the export's own test to each row.

**Cost:** the protocol has a new operation.
