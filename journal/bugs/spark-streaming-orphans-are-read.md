# Uncommitted files of Spark's streaming file sink are trained on

- **Status:** fixed
- **Severity:** 2
- **Area:** Object storage
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_input_listing.py::test_a_file_that_a_spark_stream_has_not_committed_is_refused`

The files of a failed micro-batch gave 4,000 rows for 2,000, because nothing read `_spark_metadata/`.

The listing reads that log back to its last compaction, and refuses a `part-` file that it lacks, as for Databricks. Refusing every such directory would refuse those without orphans, which worked.
The test emulates the layout; no Spark was run. **Cost:** one more listing for each ancestor directory outside the listed prefix. A directory is refused while a batch is being written to the selected partitions.
