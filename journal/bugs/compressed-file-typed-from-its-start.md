# A compressed file keeps the column types of its first rows

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/input/test_converted_types.py::test_compressed_file_is_not_typed_from_its_start`

A sorted CSV file got finer buckets when it was gzipped, and `Y` and `yes` had two keys in a column that started empty. Conversion sampled the whole
file, but that sample's types were used only if another set of columns was numeric.

**First fix:** any change of an inferred type repeated the conversion. It left sorted prices unbucketed: a log-loss of 0.6058 against 0.6003.

**Fix** and **Cost:** those of [compressed-sample-dominated-by-its-start](compressed-sample-dominated-by-its-start.md).
