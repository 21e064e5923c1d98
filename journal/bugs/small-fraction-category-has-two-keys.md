# In a categorical column, the number 0.0005 has another key than its CSV text

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients and models
- **Test:** `tests/cluster/input/test_value_spellings.py::test_number_in_a_text_column_has_one_key_with_and_without_exponent`

`Predictor` gave 0.35 where `predict` gave 0.90. A typed number became its shortest text, `5e-04`, while pandas writes `0.0005`, R `5e-04`
and Java `5.0E-4`. A category that is a number with a signed exponent now has the key of its text without one.

**Cost:** reading version 3; released models and their warm starts keep the former keys. The CSV reader checks two more characters of each cell.
