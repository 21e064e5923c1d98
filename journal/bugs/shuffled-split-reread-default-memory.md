# A killed worker's shuffled unit waits for a whole new split

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/cluster/input/test_reassignment.py::test_lost_shuffled_unit_of_a_long_object_starts_in_time`

A shuffled unit has blocks from up to 256 ranges, and each range of a compressed file cost that file's prefix.
Reading [only the urgent units](aborted-run-prepared-last.md) took the original script's wait from about 17 s to
14.2 s. The scan of a split now reports the [seek points](remote-gzip-reread-from-start.md) before its ranges, and
the next reader skips the text between them. The original script's wait is 5.7 s, in one run.

Open in 0.4.0, from reading: a zstd frame has no seek points inside it, and a hint omits points beyond 1 MiB, which
the 256 stripes of input that is sorted by label can exceed.

A standby, as in time order, would have to scan and hold each such split at the same time as its reader, since a unit's
ranges lie before and after each other. That doubles the scans and the memory, and is not implemented.

The earlier cluster test withheld the object's first quarter, where every one of its units had rows, so no system could
pass it. Its replacement has the same kill and limit, and withholds all but 40% of the bytes, which a read from the start exceeds.
It first checked only the first commit after the loss of unit 0, which two testers found weaker. With the earlier test's loss
after half of a clock and its ten commits, gzip fails too, and that case is expected to fail. Each block costs up to 64 MiB of
text, so a few units cover most of the file: even the first commit after the loss of unit 65 needed more than 40% of the bytes.

A second attempt for gzip recorded a point every 2 MiB, read ahead 128 KiB, and scanned the units after the urgent ones in portions
that doubled. The case with ten commits still failed, and the original script's wait was 8.9 s instead of 8.4 s (one run each, on an
overloaded machine), so it was not kept. A unit has up to 256 blocks, spread evenly over its split, and a hint holds about 50 points,
so a full-sized unit needs nearly all of the split's text. A bound would take smaller splits, which changes the order of rows, or that standby.

**Cost:** see that fix.

**Fix, since 0.5.0:** [Seekable copies](../bounded-rereads.md) replace the seek points. Every shuffled file of over 4 MiB has one, so an urgent unit reads only its own blocks.
A worker that cannot read it has [the remaining problem](remote-gzip-reread-from-start.md).
