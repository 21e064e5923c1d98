# A header of 10 million commas takes gigabytes of memory

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** a tester, from a lead about the input
- **Test:** `tests/cluster/input/test_input_limits.py::test_header_beyond_the_column_limit_is_refused`

Each column has a description of some hundred bytes in every reader, and only the 16 MiB of a row limited their number.

**Fix:** a table has at most 2^21 columns, and detection copies no further cells. **Cost:** that limit.
