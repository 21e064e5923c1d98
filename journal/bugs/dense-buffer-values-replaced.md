# Dense turns a finite buffer value of 2^127 or more into infinity

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_dense_state.py::test_buffers_keep_every_value`

A mask of `finfo(float32).min` came back as `-inf`, and the module's output as NaN. Tables hold only finite values, and 2^127
stood for infinity. A float64 buffer was rounded, and NaN refused.

In version 3, every 8 float32 values are followed by a mask of those that are not finite, and all wider types are stored byte by
byte. A value that does not fit the stored type raises `ValueError`. Version 2 is read as before, and a warm start converts it.

**Cost:** Dense tables have format version 3, which 0.3.0 cannot load. A float32 buffer takes 9/8 of its former size, and a
float64 one 8 times.
