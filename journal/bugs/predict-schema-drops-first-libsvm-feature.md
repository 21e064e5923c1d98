# With a weighted model's `--schema`, `predict` drops the first feature of unlabeled LIBSVM rows

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_column_roles.py::test_weight_of_a_schema_does_not_make_the_first_libsvm_feature_a_label`

`17:1` was read as a label with a weight, and the predictions were wrong by 0.34 on average. Any given weight column, also that of the schema file, declared how rows start.

Only `--weight-column` declares it now, and is refused if one of a file's first rows starts with no valid label. **Cost:** with `--schema`, rows that are valid both ways are
decided or refused as without it.
