# For a released Parquet model, `Predictor` differs from `predict` on early dates and decimal zeros

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients, from a lead
- **Test:** `tests/cluster/input/test_value_spellings.py::test_predictor_has_the_keys_of_a_released_model`

For the date 0001-01-01, `predict` gave 0.012 and `Predictor` 0.50. Models of reading versions below 3 keep the keys of
[`1-01-01`](parquet-early-dates-have-other-keys.md) and [`0.E-18`](parquet-decimal-zero-has-other-key.md), while `Predictor` passed
Python's text. A model does not record whether its input was Parquet or CSV, so `Predictor` now takes the former text of a typed date or
decimal if the model has a row for its key. Strings, and columns that are used only in crosses, are unchanged.

**Cost:** `Predictor::Cell` has the field `is_time`.
