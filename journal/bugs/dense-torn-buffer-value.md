# A unit reads a buffer value that no unit wrote, if its Dense module has under 8 parameter values

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/clients/test_dense_reads.py::test_buffers_are_read_as_of_one_commit`

A counter that went from 255 to 256 was read as 0 or 511. The table's rows were narrower than the value's 8 bytes, and a pull may
return two shards as of different commits.

A larger default dimension was rejected, because a warm start cannot change the dimension. If a value is wider than a row, the
buffers now have keys whose `mix64` has the same upper 32 bits. They are then in one shard for any shard count, and a shard is
read as of one commit.

**Cost:** such a table's buffers are all on one shard.
