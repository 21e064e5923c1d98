# A small pull of several tables failed with "payload has more than 4096 slices"

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the servers
- **Test:** `tests/cluster/servers/test_server_memory.py::test_pull_may_have_more_pairs_of_a_table_and_a_shard_than_one_payload`

A pull has one slice for each table and shard, and all of a server's slices went into one request, which the server
refused as corrupt beyond 4,096.

`PullRouter` now sends as many requests as that limit requires. A stage has one slice for each shard, so it cannot
exceed the limit.

**Cost:** none measured. The change is on the path of `benchmarks/main_job`: one copy of a request's list of indexes.
