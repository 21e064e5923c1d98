# An empty, truncated listing page hides a Delta Lake, Hudi or Iceberg table

- **Status:** fixed
- **Severity:** 2
- **Area:** Object storage
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_input_listing.py::test_a_table_is_found_after_an_empty_listing_page`

A partition of such a table was trained on, with its deleted rows, because the lookup of the markers read only a listing's first page.

A directory is listed until its first key, and Iceberg's `metadata/` to its end. **Cost:** one request for each 1,000 objects in a `metadata/` beside `data/`.
