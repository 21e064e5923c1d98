# A partition's `07` is not `7` for a model that was trained on a stored column

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/input/test_input_consistency.py::test_partition_number_has_the_key_of_a_stored_column`

## Findings

- **Trigger:** train on a file with the whole-number column `hour`. Then `predict` on Parquet in `hour=07/`; `--validation` and a warm start use the same schema.
- **Actual:** the prediction of an unknown hour, without a warning. `--categorical-columns hour` at training on `hour=07/` has the same effect on a stored 7 (seen once).
- **Cause (from reading; the control agrees):** `ignores_leading_zeros` is set once, at the first training, if the column is a partition there
  (`infer_type`, `src/data/features/column_resolution.cc`). It belongs to the model's column, and not to the file's.
- **Runs:** 3 of 3. **Control:** `hour=7/`.

## Fix

A partition's leading zeros are now removed in every column of whole numbers, unless its training sample had leading zeros. A column that
`--categorical-columns` names stays byte for byte. **Cost:** reading version 3; released models and their warm starts keep the former keys.
