# A warm start on a converted file forgets the model's column types

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/input/test_converted_types.py::test_warm_start_on_a_converted_null_column_keeps_its_type`

A sparse column of `Y` had no value in the next input, which was converted without `--model`. The new model scored `Y` like an empty cell, as in 0.3.0:
`apply_binary_schema` replaced the model's types by the file's.

**Fix:** the model's types are [merged with the files'](converted-null-column-changes-keys.md). **Cost:** none beyond that fix's.
