# A model with `--decimal-separator ,` refuses a `Decimal` or `np.float32` with three decimals

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/input/test_input_consistency.py::test_typed_number_fits_a_column_with_decimal_commas`

## Findings

- **Trigger:** train on CSV with `1,125` and `--decimal-separator ,`. Give `Predictor` `np.float32(1.125)` or `Decimal("1.125")`.
- **Actual:** `ValueError: column "price" is "1.125"; expected a finite number such as 1234,5`. `predict` refuses a Parquet decimal in the same way (seen once).
- **Cause (from reading; the control agrees):** `convert_scalar` (`python/spotps/predictor.py`) and the Parquet reader turn these types into text with a point, which
  `parse_cell_number` (`src/data/features/cell_text.cc`) takes for digit grouping.
- **Runs:** 3 of 3. **Control:** the Python float 1.125.

**Fix:** the Parquet reader and `Predictor` mark the text of a typed number, and `FeatureEncoder::convert_decimal` parses it with a point. The sample
of a Parquet column has the schema's separator and no trailing zeros: `2.50` beside another file's `2.5` had made the column categorical, with two
keys. **Cost:** `Predictor::Cell` has the field `is_decimal`, and the Parquet module's interface has changed.
