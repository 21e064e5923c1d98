# A warm start on shuffled labels is published if its rows are longer

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of the fixes to the search
- **Test:** `tests/cluster/models/test_label_check.py::test_only_shuffled_labels_are_rejected`

An optional column had values in 90% of the rows instead of 30%, and the labels were shuffled. [The fix for new features](warm-start-keeps-rate-for-new-features.md)
searches the rates anew, so the model hardly changed (0.4454 to 0.4476) and passed the gate, as in [K9](known-K9-shuffled-labels-published.md). With uneven
weights, 10 of 10 shuffled nights were published, by 0.3.0 too; that case has no test.

**Tried:** 460d1ab kept the rates of such a night at or above the defaults. Sound nights with new columns then were up to 17% worse than with 0.3.0, or were
rejected, so it was undone.

**Fix:** the gate checks the training labels against the previous model, whatever the rates, epochs and weights; see [the general rule](../bounded-influence.md).
