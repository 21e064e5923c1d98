# R's `write.table` loses one of two backslashes in a row with an escaped quote

- **Status:** open
- **Severity:** 2
- **Area:** Input
- **Found by:** the review of the input of 0.5.0
- **Test:** `tests/cluster/input/test_sampled_quotes.py::test_backslashes_of_write_table_have_one_key`
- **Known issue:** R's `write.table` escapes quotes but not backslashes, so its `\\` is read as one backslash in a row or file with `\"`. Write with `qmethod = "double"` or `write.csv`.

Such a cell has another key than in Parquet or `Predictor`, and a UNC path has two keys in one file. 0.4.0 reads it in the same way.

Unless a backslash escapes nothing, the file has the bytes of Spark's. A fourth quote syntax would fix only the rows that have such a backslash, and was not tried.
