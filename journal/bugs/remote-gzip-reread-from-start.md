# Losing the reader of a large remote gzip file stops the job for as long as it had been reading

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/cluster/input/test_reassignment.py::test_lost_reader_of_a_long_object_is_replaced_in_time`, `tests/cluster/input/test_seekable_copies.py::test_lost_reader_is_replaced_without_the_file_and_the_copy_is_removed`, `tests/cluster/input/test_reassignment.py::test_lost_reader_of_a_zstd_frame_without_a_copy_is_replaced_in_time` (long; its case with a window of 128 MiB is expected to fail)
- **Known issue:** A worker that cannot read `--output` decodes a long remote file from its start if the job is shuffled, the active coordinator is lost too, or the file is one zstd frame with a large window (`--long`, `--ultra`). A lost unit can then stop the job for over 10 s. Put `--output` in a bucket or on a shared file system.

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

A tester of this fix let three workers share 4 MB/s for a frame of 80 MiB, and lost the reader at 75%. Commits stopped for
22 to 29 s (30 s in 0.3.0), and for 5 to 10 s with 4 MB/s for each worker. The standby's lag grew, because it had one request in
flight, and the reader three. After a takeover, the next standby started at byte 0 and took half of the link.

With 4 MiB more of prefetch, the standby kept pace, and the tester's script stopped for 10.2 s (one run). But the job without a
fault took 43 s instead of 29 s, and a reader with more input memory has a deeper prefetch again, so that change was not kept.

Now the reader of a zstd file of 32 MiB or more prefetches only what arrives in 1.5 s, and at most 8 requests once its frame has a standby.
The standby has 16, so it gets the larger share while it lags. The next standby starts after the takeover's first commit, or after 10 s.
In the test, ten commits followed the loss within 3.9 s with the default memory, and 4.6 s with 32 MiB (one run each). The reader does not
wait for its standby, since one worker with a slow link would then delay a job without any fault.

**Open in 0.4.0:** without a second worker the frame is read from its start, and a standby with a slower link must first read the rest.
In the first case only the lost process had the decoder's state, which libzstd cannot export.
In the second, the reader would have to wait for its standby, so that one slow worker would set the job's speed.
A kill at 20% of 106 MB on a shared link of 6 MB/s, seconds after the standby's start, stopped commits for 2.9, 4.7, 10.7 and 15.1 s.
[Runs of the default length](zstd-takeover-slow-with-default-runs.md) needed a fix of their own.

The gzip test's first object had 21 MB of text, less than one interval; it now has 200 MB and the same limit.

**Cost:** such a zstd frame is downloaded and decompressed twice, or three times if its split is cut into parts, with 32 MiB and a
decoder on the standby. A job that a shared link limits takes longer by that factor. A compressed file of 32 MiB or more starts with a
prefetch of 4 MiB, which costs gzip one round trip, and zstd [about as much](paced-zstd-reads-reassigned.md).
A gzip hint of some tens of KB passes twice through the coordinator for each 64 MiB of text.

**Since 0.5.0:** [Seekable copies](../bounded-rereads.md) replace all of the above, for gzip and zstd, with any number of workers.

Without a readable copy, that was worse than 0.4.0 for gzip, so [one seek point for each stream](../bounded-rereads.md#without-a-readable-copy) is back.

A zstd frame now has [seek points too](../slow-links.md#seek-points-inside-a-zstd-frame).

**Still open,** without a readable copy:

| Case | Why it is not fixed |
|---|---|
| The reader is lost with the active coordinator | Only those two have the point. A third holder is 0.4.0's standby worker, and a point of up to 3 MiB is too large for the log. |
| Shuffled input | A unit has rows from all over its files, so it needs hundreds of points for each file, before any worker has read it. That index is the copy's job. |
| A zstd window of over 8 MiB, or one that compresses to over 3 MiB | A point holds the window, and passes through the coordinator. |

Each needs storage that the submitter and all workers can reach, and `--output` is the only one. The first has a fix without it, which was deleted for its complexity.

The submitter also converts a file whose copy no worker will be able to read. It cannot know that: spot workers join after the job has started, and a local disk may be exported to them.
Asking the workers that are already connected would decide for all later ones. Converting in the background would put the submitter's download beside the job's, and change the file list of a running job.
The cost is the start-up time of about 3 us of CPU for each row, and each such worker logs the remedy.
