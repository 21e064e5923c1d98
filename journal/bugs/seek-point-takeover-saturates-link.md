# A takeover from a seek point stops commits for 30 to 40 s on a slow link

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the fixes to reassignment
- **Test:** `tests/cluster/input/test_reassignment.py::test_takeover_within_a_file_on_a_shared_link_commits_in_time` (with SPOTPS_LONG_TESTS=1)

Three workers shared 6 MB/s for 106 MB of short zstd frames in time order, and the reader was killed. Commits stopped for 31 to 40 s, or 18 s with gzip;
0.3.0 stopped for 20 s. Only a pass that a standby might follow was paced. The next reader requested the whole rest of the file, so its first run was late,
and two further readers did the same. Each also repeated up to 64 MiB of text.

**Fix:** in time order, every pass over a compressed or multiline file of 32 MiB or more is paced, and records a seek point after each second of reading. With zstd,
it also records one after each MiB of the file. In the tester's script, commits stop for 1.3 and 1.6 s, or 3.7 s with gzip, and the file is requested 1.1 to 1.3 times instead of 5.9.
Without the point after each MiB, they stopped for 4.6 and 7.7 s.

**Cost:** more and smaller requests at the start of such a pass, which matters [with a high latency](paced-zstd-reads-reassigned.md), and more seek hints in reports.

[Seekable copies](../bounded-rereads.md) have since replaced this fix.
