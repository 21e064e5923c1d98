# With `--schema`, a column in another date format gets no warning

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_cell_shapes.py::test_typed_column_in_another_format_is_reported`

`01/03/2026` for `2026-03-01` made every value unknown without a message. Only inference recorded a column's alphabet.

Training also records it for the categorical columns of `--schema` and `--categorical-columns`. **Cost:** scoring samples the cells of such a model's input, as for an inferred one.
