# A converted file unescapes backslashes differently from its model

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the fixes to input
- **Test:** `tests/cluster/input/test_random_tables.py::test_escaped_quote_changes_no_other_key_of_a_model`

`predict` gave 0.496 for a file that was converted without `--model`, and 0.988 for its text. Each input detected Spark's escapes from its own sample,
and only one sample had a `\"`. No release had this bug.

**Fix:** that detection is undone, so a row's cells depend on the row alone, as in 0.3.0.

**Cost:** [the original bug](escaped-backslash-has-two-keys.md) is open again.
