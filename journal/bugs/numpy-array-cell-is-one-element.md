# A list of numbers in pandas' CSV is one element

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_value_spellings.py::test_two_spellings_have_one_key`, `test_only_complete_arrays_of_numbers_are_split_at_spaces`

pandas writes a Parquet list as NumPy prints it, `[126 102 168]`. With `--list-columns` each cell was one element, and a model that had learnt nothing
was published. Array literals were split only at commas and the list separator.

**Fix:** from reading version 3, brackets around numbers or booleans without commas are split at whitespace. An array that NumPy has shortened with `...`
is a malformed row. **Cost:** a list whose only element is text such as `2024 10` needs quotes around it.
