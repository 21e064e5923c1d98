# A custom job trains a column of converted files under one field index and serves it under another

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input fixes
- **Test:** `tests/cluster/input/test_converted_types.py::test_converted_column_has_one_field_index`

With converted files of the columns (site), (site, x) and (site, y), training gave x and y field 1, but the model's schema gave y field 2.
`convert` merged such files, and those of (s, u) and (u, s), in the same way. The reader passed on the indexes that each file stores.

**Fix:** the reader maps a stored index, by its field's name, to the index in the input's schema.

**Cost:** one lookup for each feature of a file whose indexes differ, if fields are read. A file that an earlier release merged
does not record its parts' columns, so it must be merged again.
