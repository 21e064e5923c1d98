# dcn ignores a real column that was empty in the first job, unless its unit is near 1

- **Status:** fixed
- **Severity:** 1
- **Area:** Built-in models
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/models/test_dcn_logs.py::test_real_column_is_scaled_by_the_first_job_that_has_its_values`

A column that was null in the first job and near 1e-6 later had almost no effect: a log-loss of 0.428, against 0.374 for a new model.

Only new fields were measured, so the column kept the scale 1.

A warm start now measures every key that has neither a stored scale nor a range that the default scale fits. That includes a column that 0.5.0 has already left unscaled. Such a key may have been trained with the default scale,
so it gets its own only if that differs tenfold. The warm start has 0.373. With real columns or LIBSVM, every warm start now reads the sample for the scales.

A late column with under 32 sampled values was also clamped to 4 times the shared limit. It now [gets a limit of its own](mean-history-clamps-real-column.md).
