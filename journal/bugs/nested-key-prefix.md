# A second cluster with the key prefix `spotps/staging/` crashes every coordinator of the default prefix

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the tester of the coordinators
- **Test:** `tests/cluster/coordinators/test_coordinator_recovery.py::test_keys_of_a_nested_prefix_are_ignored`

Standbys read one range from the next batch to the tail, which included the other cluster's keys, and reported data
loss.

They now read the next 256 batch keys and the tail as two ranges of one transaction. The history's range and the
deletions were checked: they stay within their own numbered keys.

**Cost:** none.
