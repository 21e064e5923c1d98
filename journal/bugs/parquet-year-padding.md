# Parquet dates before the year 1000 have other keys than in CSV

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_value_spellings.py::test_parquet_value_has_the_key_of_its_text`

`strftime` wrote `0001-01-01` as `1-01-01`. The year is now padded, for INT96 too, and the TIME `24:00:00` keeps that text.
A file that was converted without `--model` is not refused for a released model on account of these values.
**Cost:** reading version 3; released models and their warm starts keep the former keys.
