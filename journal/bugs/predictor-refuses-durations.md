# `Predictor` refuses the values of a Parquet duration column, or scores them in another unit

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the clients and models
- **Test:** `tests/cluster/test_value_spellings.py::test_predictor_scores_a_duration_as_predict_does`
- **Known issue:** `Predictor` needs a duration in the unit of its Parquet column: it refuses a `timedelta`, and takes a `numpy.timedelta64` of another unit for another value.

Parquet stores a duration as a plain integer, and only Arrow's serialized schema has its unit. The reader does not parse that, so no model
knows the unit. A `numpy.timedelta64` of the column's unit raised `RuntimeError` unless that was nanoseconds; it is now its count, and NaT is
null. The error for a `timedelta` says what to pass. Refusing every `timedelta64` would break programs with columns of nanoseconds.

**Cost:** none.
