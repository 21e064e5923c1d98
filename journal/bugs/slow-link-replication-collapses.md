# Copying replicas over a slow link sends each chunk many times

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/cluster/servers/test_server_changes.py::test_replicas_are_copied_once_over_a_slow_link`

One of two servers restarted on an empty disk, with 103 MB of rows to copy. At 100 Mbit/s that took under 9 s and 104 MB. At
40 Mbit/s it should take 21 s; after 114 and 117 s, in two runs, 564 and 582 MB had been sent, and 16 of 24 shards still had one copy.

`CatchUp::advance_transfers` repeats a request every 500 ms on the same connection, and `SnapshotService::answer_requests` answers each
repetition with the whole chunk of 1 MiB. Four transfers thus ask for 8 MiB/s, from which the threshold is calculated. On a slower
link each chunk waits behind more duplicates than the one before it.

A request is now repeated only if the source has answered queries for 500 ms without sending any chunk. The 2 s after
which a silent source is dropped would also end every transfer on a still slower link, so that timeout doubles each
time, up to 10 s.

**Cost:** after a dropped transfer, the next silent source is noticed later.
