# `Predictor` accepts an identifier that `np.float32` has rounded, and `predict` one that pandas has

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/input/test_input_consistency.py::test_rounded_identifier_is_refused`

## Findings

- **Trigger:** (1) a model of 9-digit IDs, and `Predictor` on `np.float32(123456789)`. (2) A model of IDs between 2^53 and 1e16, and `predict`
  on the CSV that pandas writes once the column has a null: `9007199254740996.0`.
- **Actual:** the prediction of an unknown ID, without a message. The same values as a Parquet float, or as a Python float in (2), are refused.
- **Causes (from reading; the control agrees):** (1) `convert_scalar` (`python/spotps/predictor.py`) widens a whole `np.float32` to a double, so
  `check_exact_integer` applies 53 bits. (2) `check_exact_integer` (`src/data/features/value_changes.cc`) checks only scientific text, after `.0` has been removed.
- **Runs:** 3 of 3. **Control:** the exact integers.

## Fix

A large `np.float32` now reaches the encoder as a float, and text is checked before `.0` is removed. **Cost:** none.
