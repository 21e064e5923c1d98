# One large push aborted both of its servers

- **Status:** fixed
- **Severity:** 1
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/servers/test_server_storage.py::test_large_push_is_written_and_replayed_within_the_memory_limit`

Two servers with 440 MiB each admitted a push of 130 MiB and aborted. Each of the WAL's four streams allocated the next power of two of its largest record, and kept it.
No budget counted that.

A record is now written through a buffer of at most 8 MiB. Its first page, which has the checksum, is written last; the format is unchanged. A record that fits takes one write, as before.

The same mistake was in four more places, all reproduced with four workers, pushes of 66 or 130 MiB, limits of 450 to 700 MiB and a restart of both servers:

- The replay read a record into such a buffer and copied its entries. A record above 8 MiB is now read into memory of its own size, which its entry keeps. The replay waits until that memory is free,
  and after 60 s exits with the size that it needs (`ServerNodeTest.ReplayWaitsForTheMemoryOfALargeRecord`).
- While no server had a budget, no push needed a permit, so all arrived together at the restarted servers. The last known limit now stays, and a server without a budget gets one permit at a time
  (`StagePermitsTest.RestartedServersReceiveOneLargePushUntilTheyReportBudgets`).
- A server that had not joined the job yet kept a worker's stage for each version of the shard map. It now keeps the latest.
- A waiting stage with omitted keys kept both its received and its restored payload, also after a change of the map. The WAL's buffer had hidden this by pausing the job earlier: without that buffer,
  `test_very_large_first_updates_leave_the_servers_running` failed in 4 of 9 runs, and after this change in none of 15.

**Remaining:** a payload is allocated as it arrives. A worker that holds a permit sends its stage again after each change of the map, and only the margin of the permits covers that copy.

**Cost:** a record above 8 MiB takes one write for each 8 MiB and one more, and a measurement of the memory in a replay. Large pushes are sent one at a time until a restarted server has reported its memory.
