# A partition of a Delta table whose root cannot be listed is read with its deleted rows

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the review of the journal
- **Test:** `tests/cluster/test_input_verification.py::test_partition_of_a_delta_table_with_an_unlistable_root_is_refused`
- **Known issue:** A partition of a Delta Lake or Hudi table whose log may not be read, or of an Iceberg table whose root may not be listed, is read with its deleted rows.

Reproduced with a mock whose policy allows listing only the partition. A denied listing counted as "no table".

The usual files of a Delta Lake or Hudi log are now read by name, which finds the table if only the listing is restricted. If
reading is restricted too, the permitted responses are the same as for a plain directory, so nothing can detect it short of
refusing every restricted bucket. That case of the test is expected to fail. Iceberg has no file of a fixed name.

**Cost:** up to six more requests for each ancestor prefix that may not be listed.
