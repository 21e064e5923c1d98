# A stray comma in a `--schema` file exhausted the memory

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the schema fuzzer
- **Test:** `tests/cluster/input/test_schema_file.py::test_wrong_schema_file_is_refused`

At a comma outside any collection, as in `{labels: [y]},`, the parser of yaml-cpp 0.7 returns an empty document and does not
advance. `YAML::LoadAll` appended such documents until `bad_alloc`. The reader now stops at the second document, and names its line.
