# A worker takes 8 times `--input-memory-mib` on shuffled narrow rows

- **Status:** fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** the tester of resource limits
- **Test:** `tests/cluster/input/test_reassignment.py::test_shuffled_narrow_rows_stay_within_the_input_memory`

The budget counts 10 bytes for each entry, but each block of a shuffled unit, which may be one row, took about 350
more, in a `StoredBatch` of its own. Counting those would multiply the scans of a split. The scan's threads now append
each block to one buffer for its unit, `PackedBatches`, with about 10 bytes of overhead. The rows, their order and the
batches are the same.

**Cost:** one more copy of each shuffled row. During a scan, each block still takes 20 bytes that are not counted.
