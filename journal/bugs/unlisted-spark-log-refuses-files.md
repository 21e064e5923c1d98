# A Spark stream's committed files are refused if its log may not be listed

- **Status:** fixed
- **Severity:** 2
- **Area:** Object storage
- **Found by:** an independent review of the fixes for 0.6.0
- **Test:** `tests/cluster/input/test_input_listing.py::test_a_spark_log_that_may_not_be_listed_is_read_by_name`

With a policy that allows listing only under the input's prefix, the [check of the stream's log](spark-streaming-orphans-are-read.md) found only batch 0, by name, and refused the files of every later batch.

`list_spark_log` now looks up the following batches by name until one is absent.

**Cost:** three requests for each such batch. An unlistable log whose batch 0 Spark has deleted is not found, so its uncommitted files are read.
