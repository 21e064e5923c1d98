# One escaped quote changes the predictions of other rows

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the fixes to input
- **Test:** `tests/cluster/input/test_random_tables.py::test_escaped_quote_changes_no_other_key_of_a_model`

A model was trained on Spark's CSV with `\\` and no sampled `\"`, so its keys had both backslashes. One scored row with `\"` moved the other rows'
predictions from 0.999 to 0.475, because [the scored file's sample chose the escapes](escaped-backslash-has-two-keys.md). A warm start did the same. No release had this bug.

**Fix:** that detection is undone, so a row's cells depend on the row alone, as in 0.3.0.

**Cost:** [the original bug](escaped-backslash-has-two-keys.md) is open again.
