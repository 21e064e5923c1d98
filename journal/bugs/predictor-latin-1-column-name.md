# Python's `Predictor` cannot be given a column whose name is not UTF-8

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/input/test_input_consistency.py::test_predictor_accepts_its_own_latin_1_column_name`

`columns` replaced the bytes that are not UTF-8, so a row with its names was refused. Names are now decoded, and names and values
encoded, with `surrogateescape`, as Python does for file names. `JobInfo.field_names` is only for display, and still replaces such
bytes.

**Cost:** Python's `Predictor` copies each text once; not measured.
