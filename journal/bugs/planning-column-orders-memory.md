# Planning takes gigabytes when the files have their columns in different orders

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of resource limits
- **Test:** `tests/cluster/input/test_input_limits.py::test_planning_memory_does_not_follow_the_number_of_column_orders`

Each layout had a sample of 256 KiB. Beyond 32 files they now share 8 MiB, down to 4 KiB each. The report's other observation, 2.4 GB for
10 million skipped rows, was not examined. **Cost:** none.
