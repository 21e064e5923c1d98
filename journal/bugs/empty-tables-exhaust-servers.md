# A job at the limits of tables and shards aborted every server

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the limits
- **Test:** `tests/cluster/servers/test_server_memory.py::test_empty_tables_take_no_memory`

A job of 10 parameters in 4,096 tables and 4,096 shards aborted servers with 3 GiB. Each pair of a table and a shard
took 1.3 KB from the start.

A shard now creates a table at its first write, so its memory grows with the rows, and the measurement of free memory
sees it. The export had the same mistake three times: a writer for each table in each queued upload, a copy of all table
specifications, and a parsed reply for each finished upload. Writers are now created at their first record, the
specifications are shared, and replies are kept serialized.

The submitter still holds an empty part description for each pair during the export.

**Cost:** one lookup in a small map for each batch of up to 512 rows, which is on the path of `benchmarks/main_job`.
