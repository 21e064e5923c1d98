# A held-out file without the weight column cannot be converted for its model and scored

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** an independent review of the fixes for 0.6.0
- **Test:** `tests/cluster/input/test_column_roles.py::test_file_that_is_converted_without_the_weight_column_is_scored_unweighted`

`convert --model` takes text without the model's weight column only with `--ignore-columns`. `evaluate` and `--validation` then refused the file, although they accept its text, and 0.5.0 evaluated it.
[The comparison of roles](../column-roles.md) took the ignored name for a column that the text had.

Scoring now accepts a file whose `--ignore-columns` named the weight column, and reports the result as unweighted. Training still refuses it.

**Cost:** this also applies if the text did have weights.
