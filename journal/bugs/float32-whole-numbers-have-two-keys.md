# A float32 column of large whole numbers has other keys in CSV than in Parquet

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/input/test_exported_values.py::test_model_of_large_floats_reads_their_shortest_text`, `tests/cluster/input/test_exported_values.py::test_model_of_the_shortest_text_reads_large_floats_or_refuses_them`

The float 2^30 has the key of `1073741824`, but CSV writers print its shortest text, `1073741800` or `1.0737418e+09`. A model of the Parquet file found no
key of the column in the same table as CSV, as in 0.3.0.

**Fix in 0.4.0:** from reading version 3 the column's profile records that it stores such floats, and a float's shortest text then has the float's key. A warm start
keeps the record until its sample has a large number that is no float's text, so a column that becomes 64-bit identifiers gets distinct keys.

**Open in 0.4.0:** a model of the CSV file, a file that was converted from it without `--model`, and a warm start on such a file have no record. No fix is
possible from the text: the double and the integer 1073741800 are written with the same bytes, and must not share the key of 1073741824.

**Cost in 0.4.0:** the cells of such a column are parsed as numbers. Released models keep their keys.

**Fix in 0.5.0:** a model records that its sampled cells may be shortest texts, and then refuses float32 cells above 2^24. With `float32: true` in `--schema`, both have
one key. A released model of the text has no such record.
