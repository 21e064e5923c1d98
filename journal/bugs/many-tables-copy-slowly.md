# Copies, snapshots and exports took time quadratic in the tables

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/servers/test_many_shards_and_tables.py::test_copies_take_time_linear_in_the_tables`

After a server's loss, 6 MiB in 4,096 tables were still under-replicated after 40 s.

**Cause:** a chunk has one table. After each, the executor measured all tables, the reply carried all row counts, and an export visited all earlier parts.

**Fix:** reading a chunk measures nothing, only the last reply has the counts, and the writer remembers which tables are finished. The copies take 3.6 s. Each table still costs a round trip.
