# Parquet statistics with only one bound kill every reader with SIGSEGV

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of resource limits
- **Test:** `tests/cluster/input/test_parquet_metadata.py::test_statistics_with_one_bound_are_accepted`

Arrow 17's `statistics()` dereferences the missing bound of a `FIXED_LEN_BYTE_ARRAY`. It was called only for the null count, which is now read from the
footer's Thrift fields. There is no other call. **Cost:** the first row group's metadata is parsed twice, and all of it if a column is null throughout.
