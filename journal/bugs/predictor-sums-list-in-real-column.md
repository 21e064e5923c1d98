# `Predictor` adds the elements of a list in a `real` column

- **Status:** fixed
- **Severity:** 2
- **Area:** Serving
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_cell_shapes.py::test_list_in_a_column_of_single_values_is_refused`

`[0.9, 0.1]` was scored as 1.0, because `NamedRowEncoder` encoded the elements of any cell.

It refuses several elements for a column with `is_scalar`, as the Parquet reader does since [schema-reads-vector-as-number](schema-reads-vector-as-number.md).
**Cost:** a request that passed several categories for a column that is no list is refused, unless the model was first trained before 0.6.0. Such a model still sums a list in a `real` column, [which it may have been trained on](released-list-model-is-refused.md).
