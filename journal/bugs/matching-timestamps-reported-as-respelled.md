# A warning calls timestamps other features although their keys match

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/input/test_exported_values.py::test_only_timestamps_with_other_keys_are_reported`

A model of `2024-01-31 23:00:00` warned that the form of `2024-01-31T23:00:00Z` differs, because `find_respelled_cell` compared only characters.

**Fix:** from reading version 3, which has one key for all ISO 8601 spellings, such a cell fits a column of times. **Cost:** none.
