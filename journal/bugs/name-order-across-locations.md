# Files that a shell pattern names are not read in name order

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_input_limits.py::test_expanded_pattern_is_read_in_name_order`

An unquoted `--data logs/hour=*` was read as 1, 10, 2, because only each location's own files were sorted. Locations in bytewise order
are now put in name order; any other list keeps its order. A shell whose locale collates differently from bytes may still give a list that is kept.
If an unfinished job's file list is lost, it is also planned in the given order, as 0.3.0 did; that path has no test. **Cost:** none.
