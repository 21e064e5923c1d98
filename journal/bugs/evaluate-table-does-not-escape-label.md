# The table of `evaluate` did not escape a label's name

- **Status:** fixed
- **Severity:** 2
- **Area:** Evaluation
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/models/test_unusual_names.py::test_table_escapes_the_name_of_a_label`

A tab in a label's name shifted that line's cells, so a reader took one figure for another. The table now escapes the name as it does a slice's, and the summary of `submit` replaces its control characters.
