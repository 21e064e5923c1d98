# A float32 column of large whole numbers has other keys in CSV than in Parquet

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/input/test_exported_values.py::test_model_of_large_floats_reads_their_shortest_text`, `tests/cluster/input/test_exported_values.py::test_model_of_the_shortest_text_reads_large_floats`
- **Known issue:** A model that was trained on the CSV text of float32 numbers above 2^24 may not find their keys in Parquet; train on the Parquet files.

The float 2^30 has the key of `1073741824`, but CSV writers print its shortest text, `1073741800` or `1.0737418e+09`. A model of the Parquet file found no
key of the column in the same table as CSV, as in 0.3.0.

**Fix:** from reading version 3 the column's profile records that it stores such floats, and a float's shortest text then has the float's key. A warm start
keeps the record until its sample has a large number that is no float's text, so a column that becomes 64-bit identifiers gets distinct keys.

**Open:** a model of the CSV file, a file that was converted from it without `--model`, and a warm start on such a file have no record. No fix is
possible from the text: the double and the integer 1073741800 are written with the same bytes, and must not share the key of 1073741824.

**Cost:** the cells of such a column are parsed as numbers. Released models keep their keys.
