# A push of many small `assign` calls, far below 240 MiB, never ends

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/unit/client/encoding_test.cc: UpdateBatchTest.SmallAssignmentsShareTheirBlocks`

380,000 calls of 32 keys, 139 MiB in all, gave no outcome. Each call added a block to each shard, the headers took the request
beyond the frame limit of 256 MiB, and the closed connection was retried without end.

Small assignments are now collected until they have 4 KiB for each shard. The push also checks the size of the encoded slices
against the frame limit, and fails the unit with `kInvalidArgument`.

**Cost:** none.
