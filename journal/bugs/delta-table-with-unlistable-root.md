# A partition of a Delta table whose root cannot be listed is read with its deleted rows

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the review of the journal
- **Test:** `tests/cluster/input/test_input_verification.py::test_partition_of_a_delta_table_with_an_unlistable_root_is_refused`, `tests/cluster/input/test_input_verification.py::test_iceberg_data_without_readable_metadata_is_refused`

Reproduced with a mock whose policy allows listing only the partition. A denied listing counted as "no table".

The usual files of a Delta Lake or Hudi log, and of an Iceberg table with a Hadoop catalog, are now read by name, which finds the table
if only the listing is restricted. A Hudi partition is also recognized by its own `.hoodie_partition_metadata`, with no access to the
root (`test_other_tables_with_an_unlistable_root_are_refused`).

No detection exists for the rest. Delta Lake's `CONVERT TO DELTA` and Iceberg's `add_files` adopt a plain directory without
changing its files, and a later deletion of a whole file writes only to the log. If the log may not be read, or has random names as in
Iceberg's other catalogs, every permitted response is therefore the same as for a plain directory, in a bucket that
restricts listing to a prefix. Some writers leave hints in Parquet footers; those are not
used, since they also remain in plain copies of a table's current files.

**Cost in 0.4.0:** up to ten more requests for each ancestor prefix that may not be listed, and one more listing of each directory that is local
or is selected by a pattern of file names. A copy of a Hudi partition that keeps the marker is refused too.

**Fix in 0.5.0:** a Parquet file in a `name=value` directory requires `--plain-directories` if the Delta log above it can be neither listed nor read. So does one below `data/`,
if Iceberg's `metadata/` beside it can be neither listed nor read. Such input has two readings, and only the user knows which applies.

**Cost in 0.5.0:** plain Parquet below a prefix named `data/` needs the option once, if the policy denies its siblings. Iceberg's field IDs in the footer would spare most
such files, but would miss files that `add_files` has adopted in place.
