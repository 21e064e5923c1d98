# A model of converted files drops a column that the first file lacks

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the fixes to input
- **Test:** `tests/cluster/input/test_converted_types.py::test_column_that_a_converted_file_lacks_stays_in_the_model`

The first converted file's schema replaced the model's and hid the other files'. A column that it lacked kept its weights, but `predict`
ignored it in text, as in 0.3.0.

**Fix:** such a column of the model or of a later file becomes optional, with its type, as it does for text.

**Cost:** two later files that give it different types are refused.
