# A Parquet list is read as the sum of its elements in a `real` column

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_cell_shapes.py::test_list_in_a_column_of_single_values_is_refused`

A score that became `[p0, p1]` gave every row the prediction 0.925. Only planning checked for vectors, and only in a column that the schema did not know.

The reader, and so planning and every worker, treats a row with several values in a column that is no list as malformed. A list of one value is still read.
In 0.5.0, `--categorical-columns` or `--numeric-columns` on a stored list gave a working model whose schema has no list. To keep its predictions, only a schema with
`has_explicit_lists` applies the check beyond `real`, and these options now record the column as a list.

**Cost:** older models accept a list in a categorical or numeric column. Release 0.5.0 refuses a model of CSV or Parquet that has the new field.
