# A model keeps only the first converted file's column profiles

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the fixes to input
- **Test:** `tests/cluster/input/test_converted_types.py::test_large_floats_of_any_converted_file_or_of_the_model_are_kept`, `test_night_without_values_keeps_the_checks_of_a_column`

A profile decides the keys of large floats, and the checks for rounded identifiers and respelled timestamps. Those of later files and of
the continued model were dropped, and so was any after a night in which its column was empty.

**Fix:** these facts are merged over all converted files and the model, and a column without sampled values keeps them.

**Cost:** none.
