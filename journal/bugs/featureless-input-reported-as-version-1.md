# `read_examples` refuses rows without features as "format version 1"

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the fixes to input
- **Test:** `tests/cluster/input/test_converted_types.py::test_rows_without_features_are_read`

A field count of 0 stood for a file without field indexes, but was also that of a sample without features.

**Fix:** such input has one field. **Cost:** none.
