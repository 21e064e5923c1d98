# R's `write.table` loses one of two backslashes in a row with an escaped quote

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the review of the input of 0.5.0
- **Test:** `tests/cluster/input/test_sampled_quotes.py::test_backslashes_of_write_table_have_one_key`

Such a cell has another key than in Parquet or `Predictor`, and a UNC path has two keys in one file. 0.4.0 reads it in the same way.

**Fix in 0.5.0:** a fourth syntax, `--quoting r`. A row with a backslash that escapes nothing is read in it, since Spark never writes one. Any other `\\` has the bytes of
Spark's, and is refused if R may have written it. R quotes every name and every text, so an unquoted header, or unquoted text in a row without a header, keeps Spark's reading.

**Cost in 0.5.0:** `\\` in a feature cell needs `--quoting backslash` if its writer quotes every text, as Spark's `quoteAll` does. Released models keep their reading.
