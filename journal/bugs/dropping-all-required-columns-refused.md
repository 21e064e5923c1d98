# A warm start that keeps only optional columns is refused

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the fixes to the input
- **Test:** `tests/cluster/input/test_converted_types.py::test_warm_start_keeps_only_an_optional_column`

The model's first file had one feature column, and its second had two. Ignoring the first column was refused although the input had the second, as in 0.3.0.

`resolve_csv_columns` tests only `feature_columns`, and no optional column becomes required. No fix was tried.

**Cost in 0.4.0:** none.

**Fix in 0.5.0:** if no required column remains, those of the first file become required, as at a first training.
