# A flipped bit in a Parquet offset index pairs a list column with other rows' labels

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_parquet_metadata.py::test_offset_index_of_a_list_must_agree_with_its_pages`

A reader that sought into a page of a list trusted its `first_row_index`. The rows of every list page are now counted before it is used, and compared
with the next page's entry, or with the row group's size. An indexed page that starts within a row is refused, as the format requires.
**Cost:** a list's repetition levels are decoded twice; not measured.
