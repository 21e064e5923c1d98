# `evaluate` prints unweighted figures if `--weight-column` names no column

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_column_roles.py::test_column_that_evaluate_names_must_exist`

A misspelt weight column gave the calibration 0.66 for a calibrated model, and a misspelt `--ignore-columns` was ignored. Scoring skipped these checks, because it could not tell
the command's names from the model's.

`check_scoring_options` applies training's checks to the command's own names. A name that the model knows may be absent, except the weight column of `--weight-column`. **Cost:** none.
