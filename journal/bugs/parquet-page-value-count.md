# One flipped bit in a Parquet page's value count silently pairs a column with other rows' labels

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/input/test_input_consistency.py::test_parquet_page_with_excess_value_count_is_refused`

## Findings

- **Trigger:** `num_values` in the header of a data page of a nullable column is 1003 instead of 1001. Page checksums are on, but do not cover the header.
- **Actual:** exit status 0. The padding of the bit-packed levels becomes two null rows, and the rest of the row group shifts: a value that occurs only in
  non-clicked rows has about 800 clicks of 2,000. pyarrow misreads the file too. A count that is too small is refused.
- **Cause (from reading; the control agrees):** nothing checks that the pages' counts add up to the chunk's `num_values` (`src/arrow_module/seekable_pages.cc`).
- **Runs:** 3 of 3. **Control:** the intact file.

## Fix

The pages' rows must now add up to the row group's, and no data page may follow the last row. The error comes at the column chunk's last page,
so earlier units may have been trained on, but the job cannot finish. **Cost:** none.
