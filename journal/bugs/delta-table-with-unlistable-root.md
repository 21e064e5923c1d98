# A partition of a Delta table whose root cannot be listed is read with its deleted rows

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the review of the journal
- **Test:** `tests/cluster/input/test_input_verification.py::test_partition_of_a_delta_table_with_an_unlistable_root_is_refused`, `tests/cluster/input/test_input_verification.py::test_iceberg_data_without_readable_metadata_is_refused`
- **Known issue:** An Iceberg table whose `data/` may be listed, and whose metadata may be neither listed nor read as a Hadoop catalog's, is read with its deleted rows.

Reproduced with a mock whose policy allows listing only the partition. A denied listing counted as "no table".

The usual files of a Delta Lake or Hudi log, and of an Iceberg table with a Hadoop catalog, are now read by name, which finds the table
if only the listing is restricted. A Hudi partition is also recognized by its own `.hoodie_partition_metadata`, with no access to the
root (`test_other_tables_with_an_unlistable_root_are_refused`).

No complete fix exists for the rest. Delta Lake's `CONVERT TO DELTA` and Iceberg's `add_files` adopt a plain directory without
changing its files, and a later deletion of a whole file writes only to the log. If the log may not be read, or has random names as in
Iceberg's other catalogs, every permitted response is therefore the same as for a plain directory, which must be read in a bucket that
restricts listing to a prefix. That case of the test is expected to fail. Some writers leave hints in Parquet footers; those are not
used, since they also remain in plain copies of a table's current files.

**Cost in 0.4.0:** up to ten more requests for each ancestor prefix that may not be listed, and one more listing of each directory that is local
or is selected by a pattern of file names. A copy of a Hudi partition that keeps the marker is refused too.

**Fix in 0.5.0:** a Parquet file in a `name=value` directory requires `--plain-directories` if the Delta log above it can be neither listed nor read. That also covers an
Iceberg table of which only a partition is readable.

**Open:** an Iceberg table of which all of `data/` is readable, and nothing else. A refusal would meet every plain prefix named `data/`, and still miss `add_files`.

[An independent review](../review-of-input-0.5.0.md) agrees that no further fix exists.
