# A warm start on shuffled labels is published if its rows are longer

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of the fixes to the search
- **Test:** `tests/cluster/test_shuffled_longer_rows.py::test_shuffled_labels_in_longer_rows_are_rejected`

An optional column had values in 90% of the rows instead of 30%, and the labels were shuffled. [The fix for new features](warm-start-keeps-rate-for-new-features.md)
searched the rates anew, so the model hardly changed and passed the gate, as in [K9](known-K9-shuffled-labels-published.md).

**Fix:** longer rows lower the rates as the end of a drift does: not below the default rates, which already fall with the row length.

**Cost:** of six warm starts with 3 or 30 new columns, five have the same log-loss as before, and one of `fm` is 0.4% worse.
