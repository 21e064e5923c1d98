# Losing the reader of a large remote gzip file stops the job for as long as it had been reading

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/cluster/test_reassignment.py::test_standby_replaces_the_reader_of_a_slow_zstd_frame_in_time`, `tests/cluster/test_reassignment.py::test_standby_replaces_the_reader_of_a_zstd_frame_on_a_shared_link_in_time` (expected to fail; with SPOTPS_LONG_TESTS=1), `tests/cluster/test_reassignment.py::test_lost_reader_of_a_long_object_is_replaced_in_time` (expected to fail for zstd)
- **Known issue:** Losing the reader of a long remote zstd frame stops the job while the frame is read again, if there is no second worker or its standby lags, as when the workers share a link that limits the job.

A remote compressed file had no seek points, so the next reader decoded it from its first byte: 23 to 26 s for 55%
of 7.8 GB. A reader now records a point every 64 MiB of text: the row, bad row and line counts, and the decompressor's
state. The worker reports it as a seek hint when training reaches it, and again to a new coordinator. In the original
script the unit waits 0.4 s, and `max_reassignment_seconds` is 2.6. For gzip the state is ISA-L's, with the running
checksum; a worker whose library has another layout ignores it.

The scheduler copies the hint of each split's oldest unit to a standby worker, so it survives the loss of the reader
together with the coordinator (`StandbyKeepsASeekHintThroughAFailoverAndTakesOverTheSplit`).

zstd cannot export its state, and its window of megabytes would not fit a hint. Once a frame has taken 2 s to read and
decompress, or 256 MiB, the standby decompresses it up to each hint, without parsing. It gets the split's lost units
and backups, whose reader continues that decompressor.

**Still open:** without a second worker the frame is read from its start, and a standby that lags must first read the rest.
A tester of this fix let three workers share 4 MB/s for a frame of 80 MiB, and lost the reader at 75%. Commits stopped for
22 to 29 s (30 s in 0.3.0), and for 5 to 10 s with 4 MB/s for each worker. The standby starts later than the reader and gets
less of the link, so its lag grows: it has one request in flight, and the reader three. After a takeover, the next standby
starts at byte 0 and takes half of the link.

With 4 MiB more of prefetch, the standby kept pace, and the tester's script stopped for 10.2 s (one run). But the job without a
fault took 43 s instead of 29 s, and a reader with more input memory has a deeper prefetch again, so that change was not kept. A
bound needs a reader that waits for its standby, and a next standby that waits for the takeover.

The gzip test's first object had 21 MB of text, less than one interval; it now has 200 MB and the same limit.

**Cost:** such a zstd frame is downloaded and decompressed twice, or three times if its split is cut into parts, with 32 MiB and a
decoder on the standby. A gzip hint of some tens of KB passes twice through the coordinator for each 64 MiB of text.
