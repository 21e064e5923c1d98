# A sound warm start with new columns is up to 17% worse than with 0.3.0

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the last fixes
- **Test:** `tests/cluster/models/test_new_columns_with_epochs.py::test_new_columns_with_unchanged_epoch_count_do_not_overfit`

A regression of 460d1ab, which no release has. It raised a searched rate to the default if a warm start had longer rows, so a job with five epochs overfitted, and
`fm` was published with a log-loss above the constant's. That commit was undone.

**Cost:** [the bug that it had fixed](longer-rows-hide-shuffled-labels.md) is open again.
