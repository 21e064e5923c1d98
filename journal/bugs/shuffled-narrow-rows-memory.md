# A worker takes 8 times `--input-memory-mib` on shuffled narrow rows

- **Status:** open
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** the tester of resource limits
- **Test:** `tests/cluster/test_reassignment.py::test_shuffled_narrow_rows_stay_within_the_input_memory`
- **Known issue:** With `--order shuffle` and rows of a few features, a worker can take 8 times `--input-memory-mib`.

The budget counts 10 bytes for each entry, but each block of a shuffled unit, which may be one row, takes about 350
more. Counting those would multiply the scans of a split, so the blocks of a unit must be stored together. Not yet
tried.
