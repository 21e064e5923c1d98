# Large pull replies take the memory of an admitted stage, and abort the server

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** `test_very_large_first_updates_leave_the_servers_running` on an overloaded machine
- **Test:** that test, and `tests/unit/server/pull_service_test.cc::ReplyThatExceedsTheFreeMemoryWaits`

The first reply after each measurement of the memory could have any size, and the budget ignored the rows that admitted stages would add. Replies of 48 MiB,
apparently for backups, followed a stage of 98 MiB on servers of 450 MiB. Figures are aborts in runs of that test, two clusters at a time on one core.

| Rule | Aborts |
|---|---|
| Before | 8 of 20 |
| A reply must fit beside the growth of admitted stages | 2 of 10 |
| The whole budget leaves twice that growth, as admission does | 0 of 8; rejected, because small pulls would slow down on small servers |
| Only a reply that exceeds the budget leaves twice that growth | 0 of 10; chosen |

The last three rows include [the longer reservations](hung-server-ends-reservations.md). A reply of up to a quarter of the reserve, at least 24 MiB, is always allowed once for each measurement.

**Cost:** a pull that never fits now waits without a message of its own, where it aborted the server.
