# A NumPy list with a null element loses its later elements

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/input/test_exported_values.py::test_numpy_list_has_the_keys_of_its_non_null_elements`, `test_model_of_a_parquet_list_reads_numpy_arrays_of_numbers`

pandas writes a Parquet list with a null as `[None 'a' 'b']`. That was one feature, as in 0.3.0, because an unquoted element ended only at a comma.
A model of a Parquet list also refused `[7 126]` as joined text: `is_split_list` did not know [that form](numpy-array-cell-is-one-element.md).

**Fix:** from reading version 3, `None` and `nan` are skipped before a quoted element, at the end of an array and among numbers, and `is_split_list`
accepts what `split_list` splits. `[None of these]` stays one element. **Cost:** none; released models keep their keys.
