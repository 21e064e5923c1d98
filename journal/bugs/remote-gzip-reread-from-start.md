# Losing the reader of a large remote gzip file stops the job for as long as it had been reading

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/cluster/test_reassignment.py::test_lost_reader_of_a_long_object_is_replaced_in_time`, `tests/cluster/test_reassignment.py::test_standby_replaces_the_reader_of_a_slow_zstd_frame_in_time`

A remote compressed file had no seek points, so the next reader decoded it from its first byte: 23 to 26 s for 55%
of 7.8 GB. A reader now records a point every 64 MiB of text: the row, bad row and line counts, and the decompressor's
state. The worker reports it as a seek hint when training reaches it, and again to a new coordinator. In the original
script the unit waits 0.4 s, and `max_reassignment_seconds` is 2.6. For gzip the state is ISA-L's, with the running
checksum; a worker whose library has another layout ignores it.

The scheduler copies the hint of each split's oldest unit to a standby worker, so it survives the loss of the reader
together with the coordinator (`StandbyKeepsASeekHintThroughAFailoverAndTakesOverTheSplit`).

zstd cannot export its state, and its window of megabytes would not fit a hint. Once a frame has taken 2 s to read and
decompress, or 256 MiB, the standby decompresses it up to each hint, without parsing. It gets the split's lost units
and backups, whose reader continues that decompressor. Without a second worker, or until a new standby has caught up, the frame is still
read from its start.

The gzip test's first object had 21 MB of text, less than one interval; it now has 200 MB and the same limit. Its zstd case
started the second worker only after the kill, which nothing can pass; the replacement has the same limit and check.

**Cost:** such a zstd frame is downloaded and decompressed twice, or three times if its split is cut into parts, with 32 MiB and a
decoder on the standby. A gzip hint of some tens of KB passes twice through the coordinator for each 64 MiB of text.
