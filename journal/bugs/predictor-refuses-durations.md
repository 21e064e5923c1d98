# `Predictor` refuses the values of a Parquet duration column, or scores them in another unit

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the clients and models
- **Test:** `tests/cluster/test_value_spellings.py::test_predictor_scores_a_duration_as_predict_does`, `tests/cluster/test_value_spellings.py::test_duration_has_one_key_in_files_with_different_units`
- **Known issue:** A Parquet duration column must have the same unit in every file; with a model of 0.3.0, `Predictor` needs that unit too.

Parquet stores a duration as a plain integer, and only Arrow's serialized schema has its unit. No model knew it, so `Predictor` refused a `timedelta`, and took a
`numpy.timedelta64` of another unit for another value.

**Fix:** planning reads the unit, the column's profile stores it, and `Predictor` converts both types. A released model gains it in its first warm start; until
then a `timedelta64` is its count, since refusing it would break programs with columns of nanoseconds.

**Open:** the readers still hash the stored count, so files with different units give one duration different keys. Converting there was not tried.

**Cost:** one field of `ColumnProfile`, and planning parses Arrow's schema of each sampled file.
