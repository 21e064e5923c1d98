# A Dense module with a large float64 buffer no longer starts

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the fixes to clients and reassignment
- **Test:** `tests/cluster/clients/test_dense_buffer_size.py::test_float64_buffer_that_release_0_3_stored_still_fits`, `tests/cluster/clients/test_dense_buffer_size.py::test_first_unit_changes_a_large_float64_buffer`

A regression from version 3 of the format, which stored float64 exactly, byte by byte; version 2 rounded it to 4 bytes. With a
buffer of 8,000,000 values the first unit raised `ValueError` for 256,038,496 bytes of updates. The same module trains with 0.3.0,
and with a float32 buffer. From reading, a warm start from a model of 0.3.0 and an unfinished job of that release send the same rows.

A float64 is now three float32 values, 12 bytes in place of 32, and still exact. The 15M values that 0.3.0 documents fit. A first
unit that changed them also sent both the initial and the changed rows; it now omits the initial rows of the buffers that it assigns.
Integer buffers were stored byte by byte in 0.3.0 too.

**Cost:** version 3, which no release has written, changes. With `wire=bfloat16` a pulled float64 is rounded, as a float32 is.
