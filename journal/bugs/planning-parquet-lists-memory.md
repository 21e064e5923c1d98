# Planning takes over 5 GB for a Parquet file with a list column

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of resource limits
- **Test:** `tests/cluster/input/test_input_limits.py::test_planning_memory_does_not_follow_the_length_of_lists`

The sample was sized in rows, at 8 bytes for each cell, and kept every list element as a string. Each column of each window now stops at 256 bytes
for each planned cell. **Cost:** long lists and texts are typed from fewer rows.
