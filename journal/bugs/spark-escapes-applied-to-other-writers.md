# Spark's escapes are applied to files of other writers

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the fixes to input
- **Test:** `tests/cluster/input/test_random_tables.py::test_backslashes_are_kept_if_their_writer_does_not_escape_them`

A CSV file in the style of R's `write.table` escapes quotes as `\"`, and no backslashes. [One such quote](escaped-backslash-has-two-keys.md) made `"\\srv\a"`
lose a backslash in all rows, so `Predictor` gave 0.47 where `predict` gave 0.998. No release had this bug.

**Fix:** that detection is undone, so a row's cells depend on the row alone, as in 0.3.0.

**Cost:** [the original bug](escaped-backslash-has-two-keys.md) is open again.
