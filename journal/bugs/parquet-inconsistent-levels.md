# A Parquet page with inconsistent levels gives wrong rows

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** a tester of the input, and then seeded mutations
- **Test:** `tests/cluster/input/test_parquet_metadata.py::test_list_that_continues_without_an_element_is_refused`, `tests/cluster/input/test_parquet_metadata.py::test_packed_levels_must_end_within_their_bytes`

Of 7,000 flipped bits in the pages of seven files without checksums, 38 gave wrong rows where pyarrow 25 refuses the file. In 32, a list continued with a definition
level that has no element. In 6, a packed run of levels claimed more bytes than there are, which the allowance for an unpadded last group accepted.

**Fix:** both are errors. Another 3,668 changed values in both readers; only page checksums detect those.

**Cost:** a comparison for each entry of a list column with nulls or empty lists.
