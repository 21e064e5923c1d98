# A compressed file keeps the column types of its first rows

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/test_converted_types.py::test_compressed_file_is_not_typed_from_its_start`

A sorted CSV file got finer buckets when it was gzipped, and `Y` and `yes` had two keys in a column that started empty. Conversion samples the whole
file, but that sample's types were used only if another set of columns was numeric.

**Fix:** any change of an inferred type repeats the conversion. **Cost:** that second conversion, for more inputs.

Types still come from a sample, as documented. In 1,000,000 rows sorted by a log-normal price in cents, the gzip sample has under 257 distinct prices,
so they are not bucketed: the log-loss is 0.6058 against the plain file's 0.6003, before and after the fix. `--numeric-columns` decides it.
