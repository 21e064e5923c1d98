# A warm start on shuffled labels is published if its rows are longer

- **Status:** open
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of the fixes to the search
- **Test:** `tests/cluster/models/test_shuffled_longer_rows.py::test_shuffled_labels_in_longer_rows_are_rejected`
- **Known issue:** As in 0.3.0, a night of shuffled labels can pass the gate if it has over 10% more features, more epochs or uneven weights. The measured models were up to 1.9% worse than the previous one.

An optional column had values in 90% of the rows instead of 30%, and the labels were shuffled. [The fix for new features](warm-start-keeps-rate-for-new-features.md)
searches the rates anew, so the model hardly changed (0.4454 to 0.4476) and passed the gate, as in [K9](known-K9-shuffled-labels-published.md). With uneven
weights, 10 of 10 shuffled nights were published, by 0.3.0 too; that case has no test.

**Tried:** 460d1ab kept the rates of such a night at or above the defaults. Sound nights with new columns then were up to 17% worse than with 0.3.0, or were
rejected, so it was undone.

**Cost:** none.
