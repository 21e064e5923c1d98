# A Hive partition column is lost, or has other keys, when Parquet files are named by HTTP URLs

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_input_identity.py::test_partitions_in_encoded_urls_have_the_local_keys`

The encoded URL was searched for `=`, and decoded once. A presigned URL has `%3D`, and the escapes of a directory
such as `hour=10%3A00` are escaped again. Each directory of an HTTP URL is now decoded first. Models of reading
version 2 keep the singly decoded values, which a model that 0.3.0 trained tests. A column that such a model lacks
stays unused, like any new column.

**Cost:** new models have reading version 3, which 0.3.0 refuses.
