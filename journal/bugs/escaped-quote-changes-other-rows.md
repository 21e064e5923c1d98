# One escaped quote changes the predictions of other rows

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the fixes to input
- **Test:** `tests/cluster/test_random_tables.py::test_escaped_quote_changes_no_other_key_of_a_model`

A model was trained on Spark's CSV with `\\` and no sampled `\"`, so its keys had both backslashes. One scored row with `\"` moved the other rows'
predictions from 0.999 to 0.475, because [the scored file's sample chose the escapes](escaped-backslash-has-two-keys.md). A warm start did the same. No release had this bug.

**Fix:** only an input without a model enables Spark's escapes for all rows. Scoring and warm starts follow the model.

**Cost:** a model whose input showed no `\"`, including one of Parquet, reads Spark's CSV row by row, as in 0.3.0, unless it gets `--quoting backslash`.
