# A restarted server once sent an undecodable message

- **Status:** open
- **Severity:** 2
- **Area:** Servers
- **Found by:** `test_narrow_rows.py::test_replicas_are_identical_after_restarts_and_a_copy`, once, on a development build
- **Test:** none reproduces it
- **Known issue:** A restarted server once exited with "a frame header of 86 bytes is not a message". Start it again, and report the bytes that the error prints.

The [review](../review-of-evaluation-0.5.0.md) lists what was ruled out. Several hundred further restarts, some with sanitizers, did not repeat it. A race or stale object files remain possible.
