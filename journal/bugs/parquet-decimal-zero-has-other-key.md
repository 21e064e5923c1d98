# A Parquet decimal zero has another key in `Predictor` and in CSV

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the built-in models
- **Test:** `tests/cluster/input/test_value_spellings.py::test_parquet_value_has_the_key_of_its_text`

Arrow writes `0.E-18` and `1.E-9` where Python and Java write no point. The reader now removes it. The report's observation
on float32 values from 1e20 was not examined.
**Cost:** reading version 3; released models and their warm starts keep the former keys.
