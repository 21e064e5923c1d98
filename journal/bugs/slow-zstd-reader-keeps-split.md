# A worker with a slow link keeps a large zstd file, beside idle fast workers

- **Status:** fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** the tester of the fixes to reassignment
- **Test:** `tests/cluster/input/test_seekable_copies.py::test_faster_workers_replace_the_slow_reader_of_a_zstd_frame` (with SPOTPS_LONG_TESTS=1)

The first of four workers had a link of 4 MB/s, and trained all of a frame of 106 MB, in 30 to 39 s. 0.3.0 replaced it, and took 6 to 8 s. This is a regression
of [the shorter runs](zstd-takeover-slow-with-default-runs.md), which meet a read's deadline on a slow link. They stay, because the bug that they fixed stopped commits for 50 s.

**Failed attempt:** after 5 s, a read that delayed the job also went to its standby, once. The tester's job took 7.9 s. But on a shared link of 6 MB/s, a job without a fault
requested 454 MB instead of 214 MB, and its script took 92 s instead of 59 s. The reader's speed alone does not tell a slow worker from a slow shared link.

**Fix:** the same move, only if the standby reports that it reached its first seek point within 1 s; the reader needed at least 2 s. The tester's job takes 4.4 to 8.3 s
(three runs), and the job on the shared link requests 215 MB.

**Open in 0.4.0:** short frames have no standby decoder to measure, and a standby's time includes the store's latency and its own deep prefetch.

**Cost:** one more field in a worker's report.

**Fix, since 0.5.0:** [Seekable copies](../bounded-rereads.md) replace the standby and the short runs, so the ordinary deadline of a read moves the split.
