# A worker's reported times stopped at 4,295 s

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the core, by reading
- **Test:** `tests/unit/client/worker_session_test.cc::WorkerSessionTest.ReportsTimesBeyond32BitsOfMicroseconds`

A job pauses when a unit computes for 100 typical units. A worker reported an attempt's times in 32 bits of microseconds,
so with units of over 43 s a busy loop could never reach that limit. The saturation was shown in virtual time only.

The four times of an attempt now have 64 bits. The other 32-bit times of the protocol are milliseconds (49 days), apart from
the short delay of a grouped pull.

**Cost:** none; the encoding of smaller values is the same.
