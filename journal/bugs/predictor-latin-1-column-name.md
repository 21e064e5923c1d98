# Python's `Predictor` cannot be given a column whose name is not UTF-8

- **Status:** open
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/test_input_consistency.py::test_predictor_accepts_its_own_latin_1_column_name`
- **Known issue:** Python's `Predictor` cannot be given a column whose name is not UTF-8.

## Findings

- **Trigger:** train on a Latin-1 CSV with a non-ASCII column name. Pass a row with the names of `predictor.columns`.
- **Actual:** `ValueError: the model has no column "caf\xef\xbf\xbd", and its column "caf\xe9" is missing`. `predict` scores the file.
- **Cause (from reading; the control agrees):** `decode_names` replaces invalid bytes, and `RowConverter::add_cells` (`python/native/predictor.cc`) encodes every name as UTF-8, a `bytes` name as its `repr`.
- **Runs:** 3 of 3. **Control:** a UTF-8 file.

No fix was tried. **Cost:** none.
