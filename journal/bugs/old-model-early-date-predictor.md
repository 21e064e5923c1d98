# For a released Parquet model, `Predictor` differs from `predict` on early dates and decimal zeros

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients, from a lead
- **Test:** `tests/cluster/test_value_spellings.py::test_predictor_has_the_keys_of_a_released_parquet_model`

For the date 0001-01-01, `predict` gave 0.012 and `Predictor` 0.50. Models of reading versions below 3 keep the keys of
[`1-01-01`](parquet-early-dates-have-other-keys.md) and [`0.E-18`](parquet-decimal-zero-has-other-key.md), while `Predictor` passed
Python's text. For such a model of Parquet input, it now spells typed dates and decimals as that reader does. Strings are unchanged.

**Cost:** `Predictor::Cell` has the field `is_time`.
