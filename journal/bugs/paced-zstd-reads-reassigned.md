# Healthy readers of zstd files are reassigned if the store has a high latency

- **Status:** fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** the tester of the fixes to reassignment
- **Test:** `tests/cluster/input/test_reassignment.py::test_latency_does_not_limit_the_prefetch_of_a_zstd_file` (with SPOTPS_LONG_TESTS=1)

With a latency of 1 s and no fault, eight zstd files of 42 MB took 20 to 32 s, over 900 requests and 4 reassignments; 0.3.0 took 5 s.
[The paced prefetch](remote-gzip-reread-from-start.md) counted latency as transfer time. The rate that it measured was thus limited by its own
size, which hardly grew. No release had this bug.

**Fix:** a first request of 4 KiB measures the latency, and a wait counts only from that long after its request. The tester's script
takes 8.7 s, 296 requests and no reassignment, against 6.7 s and 74 requests without pacing (one run each, on loaded cores).

**Cost:** one more request for each paced pass.

[Seekable copies](../bounded-rereads.md) have since replaced the pacing.
