# A timestamp at midnight has another key when pandas writes it as a date

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/input/test_input_consistency.py::test_date_and_its_midnight_have_one_key`

## Findings

- **Trigger:** `DataFrame.to_csv` writes a `datetime64` column as `2024-01-31` if all its values are at midnight (seen with pandas 3.0), and otherwise as
  `2024-01-31 00:00:00`. (1) An hourly column, in the file of hour 0. (2) A daily column: train on the CSV, and give the same
  frame's `Timestamp` or `datetime64[ns]` values to `Predictor`. DuckDB's `.df()` also returns a Parquet date as such a timestamp.
- **Actual:** the prediction of an unknown value, without an error; for (2) in every row.
- **Cause (from reading; the control agrees):** `normalize_time` (`src/data/features/time_text.cc`) does not equate a date with its midnight, and a column of dates has no `has_times`.
- **Runs:** 3 of 3. **Control:** each model gets the spelling of its training.

## Fix

A timestamp at midnight now has the key of its date, and a column of dates is typed as times. **Cost:** reading version 3; released models and their warm starts keep the former keys.
Cells of dates leave the shortest path of the CSV parser; not measured.
