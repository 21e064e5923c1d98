# Parquet's `BIT_PACKED` levels are decoded in the wrong bit order

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** a review of the journal
- **Test:** `tests/cluster/input/test_parquet_metadata.py::test_bit_packed_levels_start_at_the_most_significant_bit`

The deprecated encoding was read from the least significant bit, as Arrow does, which moves values to other rows in a file that follows the
specification. It is now read from the most significant bit. The test's file is handmade; no writer's file was tried. **Cost:** none.
