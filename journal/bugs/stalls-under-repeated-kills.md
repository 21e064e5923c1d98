# Repeated kills of all servers stalled a job for 19 s

- **Status:** not reproduced
- **Severity:** 3
- **Area:** Servers
- **Found by:** an earlier check of the history
- **Test:** `tests/cluster/servers/test_server_memory.py::test_server_whose_rows_fill_its_memory_replays_a_larger_wal`

Before 0.2.0, killing all servers every 4.1 s on an overloaded machine stalled commits for 19 s.

Three servers with 450 MiB of WAL each were killed five times, 4.1 s apart, on 4 cores at a load average of 62. Three
further units were committed 1.3 s after the first kill, and 0.6 to 0.7 s after each of the others. That was after [the
recovery was changed](restart-exceeds-memory.md); the test only checks such a restart's result. A recovery still makes
no durable progress before its end, so kills at shorter intervals than one recovery stall the job.

**Cost:** none.
