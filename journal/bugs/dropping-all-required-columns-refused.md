# A warm start that keeps only optional columns is refused

- **Status:** open
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the fixes to the input
- **Test:** `tests/cluster/input/test_converted_types.py::test_warm_start_keeps_only_an_optional_column` (expected to fail)
- **Known issue:** `--init-model` and `convert --model` are refused with "found no feature column" if `--ignore-columns` leaves only columns that the model's first file lacked.

The model's first file had one feature column, and its second had two. Ignoring the first column was refused although the input had the second, as in 0.3.0.

`resolve_csv_columns` tests only `feature_columns`, and no optional column becomes required. No fix was tried.

**Cost:** none.
