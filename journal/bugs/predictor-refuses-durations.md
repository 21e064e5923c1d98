# `Predictor` refuses the values of a Parquet duration column, or scores them in another unit

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the clients and models
- **Test:** `tests/cluster/input/test_value_spellings.py::test_predictor_scores_a_duration_as_predict_does`, `tests/cluster/input/test_value_spellings.py::test_duration_has_one_key_in_files_with_different_units`

Parquet stores a duration as a plain integer, and only Arrow's serialized schema has its unit. No model knew it, so `Predictor` refused a `timedelta`, and took a
`numpy.timedelta64` of another unit for another value.

**Fix:** planning reads the unit, the column's profile stores it, and `Predictor` converts both types. A released model [never gains it](old-model-adopts-other-duration-unit.md);
there a `timedelta64` is its count, since refusing it would break programs with columns of nanoseconds.

The reader converts each file's counts to that unit, which for a new column is the finest in the sample. A file that was converted with another unit is refused.
One unit for all models was rejected: it would change released keys, and separate a duration from its count in CSV.

**Cost:** one field of `ColumnProfile`. Planning parses Arrow's schema of each sampled file, and so do the readers of a model with a duration column.
No release stored a unit, so a released model reads counts as it did.
