# A long zstd frame on a slow shared link stops commits with the default unit size

- **Status:** open
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the fixes to reassignment
- **Test:** `tests/cluster/test_reassignment.py::test_default_units_of_a_zstd_frame_on_a_shared_link_commit_in_time_after_a_loss` (expected to fail; with SPOTPS_LONG_TESTS=1)
- **Known issue:** If the workers share a link of about 8 MB/s or less, a long remote zstd frame is read several times, and commits can stop for about 50 s after its reader is lost. `--unit-size 1000` avoided that.

Three workers shared 6 or 8 MB/s for one frame of 212 MB in time order, and the reader was killed at about 50%. Commits stopped for 22 to 50 s in
six of seven runs, and the file was read 4 to 5 times. Counts were exact. With `--unit-size 1000` they stopped for 5.1 s, and at 25 MB/s for 4.1 s.
0.3.0 stopped for 17 s at 8 MB/s (one run).

The probable cause, from the store's log: the scheduler sees a read's progress only in whole runs, so a healthy reader of long runs misses its
deadline. The next reader starts at byte 0, and takes a share of the link from the first one and the standby.

Attempts, with the tester's script at 6 MB/s. Every run had 4 reassignments:

| Variant | No commit after the loss | Longest time without a commit | Job |
|---|---|---|---|
| [The pacing](remote-gzip-reread-from-start.md) undone | 22 and 27 s | 32 and 33 s | 109 and 117 s |
| [Pacing that excludes latency](paced-zstd-reads-reassigned.md) (kept) | 5 and 13 s | 36 and 32 s | 133 and 147 s |
| Also preferring a standby that is not reading | 6 and 11 s | 31 and 32 s | 138 and 149 s |

So the pacing is not the cause. A fix probably needs workers to report the bytes that a read has consumed, so that one which is
progressing is not repeated from the frame's start.

**Cost:** none.
