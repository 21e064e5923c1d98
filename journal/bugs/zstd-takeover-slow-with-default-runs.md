# A long zstd frame on a slow shared link stops commits with the default unit size

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the fixes to reassignment
- **Test:** `tests/cluster/input/test_reassignment.py::test_default_units_of_a_zstd_frame_on_a_shared_link_commit_in_time_after_a_loss` (with SPOTPS_LONG_TESTS=1)

Three workers shared 6 or 8 MB/s for one frame of 212 MB in time order, and the reader was killed at about 50%. Commits stopped for 22 to 50 s in
six of seven runs, and the file was read 4 to 5 times. Counts were exact. With `--unit-size 1000` they stopped for 5.1 s, and at 25 MB/s for 4.1 s.
0.3.0 stopped for 17 s at 8 MB/s (one run).

The cause, from the store's log: the scheduler sees a read's progress only in whole runs, so a healthy reader of long runs misses its
deadline. The next reader starts at byte 0, and takes a share of the link from the first one and the standby.

Failed attempts, with the tester's script at 6 MB/s. Every run had 4 reassignments:

| Variant | No commit after the loss | Longest time without a commit | Job |
|---|---|---|---|
| [The pacing](remote-gzip-reread-from-start.md) undone | 22 and 27 s | 32 and 33 s | 109 and 117 s |
| [Pacing that excludes latency](paced-zstd-reads-reassigned.md) (kept) | 5 and 13 s | 36 and 32 s | 133 and 147 s |
| Also preferring a standby that is not reading | 6 and 11 s | 31 and 32 s | 138 and 149 s |

**Fix:** in time order, a run of a remote zstd file of 32 MiB or more has at most 2 MiB of stored bytes; the tester's had 26 MB.
A zstd frame also gets a seek point after each second of reading, so its standby has little to repeat. In the tester's script, commits then stopped
for 2.8 s after the loss and at most 3.1 s, and the job took 91 s, with one reassignment (one run). With a pause of 2.5 s instead of the kill, they stopped for at most 4.9 s.

Ending a run at each such point measured the same, but two readers would then cut their runs differently, and invalidate each other's.

**Cost:** more commits for such input. Until some read has finished, a reader whose own link is slow is replaced only below about 0.6 MB/s,
because a second read is what harms a shared link.

[Seekable copies](../bounded-rereads.md) have since replaced this fix.
