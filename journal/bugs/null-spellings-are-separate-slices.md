# `\N`, `NULL` and `NaN` are slices and kept cells of their own

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** an independent test
- **Test:** `tests/cluster/input/test_unsampled_cells.py::test_every_spelling_of_a_null_is_an_empty_kept_cell`

`append_kept_cell` copied the raw cell, although the manual says that a null is empty. It now applies the features' rule for nulls, in text and Parquet, where a NaN is null too.

**Cost:** an identifier that is literally `null` or `nan` is printed as an empty cell. A file that was converted earlier keeps its cells.
