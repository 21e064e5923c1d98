# A converted file is scored with a column that a warm start has dropped

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_column_roles.py::test_converted_file_is_scored_without_a_dropped_column`

Held-out rows that were converted before `--ignore-columns geo` had the loss 0.499, and their text 0.583, so the gate judged a model that is never served.
Scoring assumed that a model has no rows for a column that it does not read, but a warm start keeps them.

The binary reader removes the fields that the schema has dropped. A refusal would have been shorter, but would force a new conversion of every held-out file.
A file of format version 1 has no fields, and is refused. **Cost:** only a file with such a field has its field indexes decoded and its keys copied; not measured.
