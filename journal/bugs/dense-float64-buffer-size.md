# A Dense module with a large float64 buffer no longer starts

- **Status:** open
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the fixes to clients and reassignment
- **Test:** `tests/cluster/test_dense_buffer_size.py::test_float64_buffer_that_release_0_3_stored_still_fits`
- **Known issue:** `Dense` takes 32 bytes for each value of a float64 buffer, so one of 8 million values, which 0.3.0 accepted, exceeds a unit's 240 MiB; use float32 or `persistent=False`.

A regression from version 3 of the format, which stores float64 exactly, byte by byte; version 2 rounded it to 4 bytes. With a
buffer of 8,000,000 values the first unit raised `ValueError` for 256,038,496 bytes of updates. The same module trains with 0.3.0,
and with a float32 buffer. From reading, a warm start from a model of 0.3.0 and an unfinished job of that release send the same rows.
