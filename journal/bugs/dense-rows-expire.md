# A warm start with `--expiry-runs` drops a Dense table's header, constant buffers and frozen rows

- **Status:** fixed
- **Severity:** 1
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_dense_state.py::test_constant_rows_do_not_expire_if_the_first_unit_skips_the_module`

A model was published with 1 of its 8 rows, and `attach_model` took it for version 1 without an error. Only the unit of partition
0 and clock 0 renewed the constant rows, and it may be empty or skip the module.

In a warm start of a table with expiry, every unit that uses the module now renews all rows that it does not write. `attach_model`
refuses a table that has lost its header. Exempting the table in `make_tables` was rejected: it misses tables that a command
defines, and changes the settings of unfinished jobs.

**Cost:** in such a job, a push has as many values as a pull. `muon` and `adam` tables have no expiry by default.
