# A commit that changes one Dense buffer reverts the saved change of another

- **Status:** fixed
- **Severity:** 1
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_dense_state.py::test_concurrent_changes_of_buffers_are_whole_and_independent`

With two units in flight, each using its own BatchNorm layer, one layer was published with its constructor's statistics after 10
saved pushes. Buffers share rows, and a unit assigned every row in which anything had changed.

A row for each buffer would cost up to 384 KiB for a scalar. Instead there is a new write, `Operation::kAssignValues`, which
replaces only some columns of a row. A unit sends all values of exactly the buffers that it has changed, so a buffer that spans
rows is never a mixture of two commits. A pull may still return two rows as of different commits, so the bytes of one value are
kept in one row if they fit one.

**Cost:** Dense tables have format version 3, which 0.3.0 cannot load. The protocol and the write-ahead log have a new operation.
Changed buffers are sent without optimizer state, which is less than before.
