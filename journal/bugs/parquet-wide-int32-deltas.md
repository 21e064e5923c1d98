# 32-bit integers in DuckDB's Parquet version 2 are misread or refused

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input (the refusal), and the developer who fixed it (the wrong values)
- **Test:** `tests/cluster/input/test_parquet_deltas.py::test_deltas_may_exceed_32_bits`

A column of 32-bit hashes that DuckDB 1.5.1 wrote with `PARQUET_VERSION V2` was refused: "delta bit width larger than integer bit width". In an
ascending column with one drop of over 2^31, 1,024 of 2,049 values had wrong keys, without an error. 0.3.0 does the same.

DuckDB computes the deltas of `DELTA_BINARY_PACKED` in 64 bits. The specification says that they should wrap around, and forbids packing INT32 in over 32 bits.
Arrow's INT32 decoder refuses such a width, but truncates a block's minimum delta.

**Fix:** the values are unambiguous, so Arrow's INT64 decoder reads every such page, and the results are taken modulo 2^32. In 24 files
that DuckDB wrote, with 12 kinds of column, all keys now equal those of its CSV; before, 8 were refused and 2 misread.

**Cost:** one more copy of delta-encoded INT32 values (not measured). The misread values now have the keys of their text, so convert such files again.
